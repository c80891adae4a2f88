"""In a further share, the deletion of site/plan.dwg removes the named streams of plan.dwg in the share's top directory.

It needs Samba 4.22, which this script takes from .tools/debian13.
With --control, the same requests go through the share of the whole tree.
"""

import os
import subprocess
from pathlib import Path

from harness.checks import IS_CONTROL, capture_status, require_condition, wait_until
from harness.cluster import run_scenario
from harness.smb2client import Session


def check_streams(cluster):
    alice, password = cluster.connect_user(0, "alice"), cluster.get_status()["smb_password"]
    if not IS_CONTROL:
        alice.make_directory("bridges")
        cluster.wait_committed()
        cluster.run_in_office(0, "share", "add", "bridges", "Bridges")
        is_served = wait_until(lambda: isinstance(capture_status(Session, alice.connection, "alice", password, "Bridges"), Session), 30, 1)
        require_condition(is_served, "the share Bridges is not served after 30 s")
        alice = Session(alice.connection, "alice", password, "Bridges")
    alice.make_directory("site")
    for path in ("plan.dwg", "site/plan.dwg"):
        alice.write_file(path, b"drawing")
        alice.write_file(f"{path}:notes", b"notes")
    cluster.wait_committed()
    alice.delete_file("site/plan.dwg")
    cluster.wait_committed()
    content = capture_status(alice.read_file, "plan.dwg:notes")
    print(f"plan.dwg:notes gives {content!r}; conflicts: {cluster.list_conflicts()}")
    return content != b"notes"


os.environ["PATH"] = f"{Path(__file__).resolve().parents[3]}/.tools/debian13/bin:{os.environ['PATH']}"
print(subprocess.check_output(["smbd", "--version"], text=True).strip())
run_scenario(check_streams, "--smb", "--offices", "1")
