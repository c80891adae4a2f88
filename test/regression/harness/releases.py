"""Programs of earlier commits."""

import os
import subprocess
import tempfile
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]


def build_release(commit):
    """Returns the path of the program of commit. The Go tests keep theirs in the same directory."""
    path = PROJECT_DIRECTORY / ".tools" / "harness" / commit / "leasefs"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=path.parent) as directory:
            archive = subprocess.run(["git", "archive", commit], cwd=PROJECT_DIRECTORY, check=True, stdout=subprocess.PIPE).stdout
            subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
            subprocess.run(["go", "build", "-buildvcs=false", "-o", "program", "./cmd/leasefs"], cwd=directory, check=True)
            os.replace(f"{directory}/program", path)
    return str(path)
