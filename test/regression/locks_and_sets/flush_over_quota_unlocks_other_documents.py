"""Runs failed_flush_unlocks_other_documents with --quota: there is no fault, and the flush exceeds a quota."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--quota")
runpy.run_path(str(Path(__file__).with_name("failed_flush_unlocks_other_documents.py")))
