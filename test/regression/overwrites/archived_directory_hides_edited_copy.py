"""Runs archived_directory_hides_overwrite with --copy: the other office edits a copy of her drawing at the former path."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--copy")
runpy.run_path(str(Path(__file__).with_name("archived_directory_hides_overwrite.py")))
