"""The conflict copy of a *.gdb stays readable after `chmod 700` of the original's directory.

With --control the files are restricted too.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, run_shell, try_call_as


def check_copy(cluster):
    root, table = cluster.get_mount(0), cluster.get_path(0, "site.gdb/a00000001.gdbtable")
    run_shell(f"mkdir site.gdb; echo secret > {table}", root, ALICE_UID)
    cluster.wait_committed()
    descriptor = os.open(table, os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", table, check=True)
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    cluster.wait_committed()
    run_shell(f"chmod {'-R' if IS_CONTROL else ''} 700 site.gdb", root, ALICE_UID)
    cluster.wait_committed()
    paths = list(cluster.get_mount(1).glob("site*conflict*/*"))
    require_condition(paths, "site.gdb has no conflict copy")
    return [f"Bob reads {path}" for path in paths if isinstance(try_call_as(BOB_UID, read_file, path), bytes)]


run_scenario(check_copy)
