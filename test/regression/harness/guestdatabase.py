"""A long-lived sqlite3 process on a Linux workstation, with a database in WAL mode on the share of office1."""

import os
import re
import shutil
from collections.abc import Callable

from harness.checks import require_condition, wait_until
from harness.cluster import Cluster
from harness.databases import UPDATE_ALL_ROWS, create_database, execute_once
from harness.processes import call_as, run_process
from harness.smbguest import Guest, start_guest

DATABASE_PATH = "project/parts.db"
QUERY = "select distinct revision from parts"
SQLITE_COMMAND = f"/tools/ld-linux-x86-64.so.2 --library-path /tools /tools/sqlite3 /share/{DATABASE_PATH}"


def install_sqlite(cluster: Cluster, guest: Guest) -> None:
    os.mkdir(directory := cluster.get_path(1, "tools"))
    program = shutil.which("sqlite3")
    for path in [program, *re.findall(r"(/\S+) \(", run_process(["ldd", program]).stdout)]:
        shutil.copy(path, directory)
    guest.run_script("cp -r /share/tools /tools && chmod +x /tools/*")


def execute_in_session(guest: Guest, statement: str) -> list[str]:
    """Returns the output of the long-lived connection for statement and a subsequent QUERY."""
    guest.run_script(f": > /output; echo '{statement}; {QUERY};' > /input")
    require_condition(wait_until(lambda: guest.run_script("cat /output"), 20), f"no output for {statement!r} after 20 s")
    return guest.run_script("sleep 0.5; cat /output").split()


def check_transactions(cluster: Cluster, run_trigger: Callable[[Guest], object]) -> bool:
    """Commits three updates, and calls run_trigger after the first. Returns True if office0 lacks one."""
    os.mkdir(directory := cluster.get_path(0, "project"))
    os.chmod(directory, 0o777)
    call_as(0, create_database, path := cluster.get_path(0, DATABASE_PATH))
    os.chmod(path, 0o666)
    cluster.wait_committed()
    with start_guest() as guest:
        guest.mount_share("/share", cluster, 1, "alice")
        install_sqlite(cluster, guest)
        guest.run_script(f"mkfifo /input; (sleep 999 > /input 2> /dev/null &); ({SQLITE_COMMAND} < /input >> /output 2>&1 &); sleep 1")
        require_condition(execute_in_session(guest, UPDATE_ALL_ROWS) == ["1"], "the first update has failed")
        run_trigger(guest)
        require_condition(execute_in_session(guest, UPDATE_ALL_ROWS) == ["2"], "the second update has failed")
        print(guest.try_script("for index in 1 2; do sleep 1; ls -l /share/project > /dev/null; done; dmesg | grep 'CIFS: VFS'", 20))
        print("checkpoint and query:", execute_in_session(guest, "pragma wal_checkpoint(truncate)"))
        print("third update:", execute_in_session(guest, UPDATE_ALL_ROWS))
        cluster.wait_committed()
        copy_directory = shutil.copytree(directory, cluster.work_directory / "copy")  # The connection keeps the lease in office1.
        results = [execute_once(copy_directory / "parts.db", QUERY)]
        guest.run_script("echo .quit > /input; sleep 1")
        results.append(call_as(0, execute_once, path, QUERY))
    print(f"revisions in office0 after 3 committed updates, in a copy and after the close: {results}")
    return results != [[(3,)]] * 2
