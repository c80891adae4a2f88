"""Without --force, `office close` gives up no acknowledged save (docs/operations.md, Close an office).

The primary is killed with an uncommitted file, and the standby takes over with an empty disk. `drain` then fails and names
the absent filer, so `office close` must fail too. With --control the standby keeps its disk, and commits the file.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import read_files, write_file
from harness.processes import format_result


def check_closure(cluster):
    write_file(cluster.get_mount(1) / "old.txt", b"old")
    cluster.run_in_office(1, "drain")
    office = cluster.get_office_status(1)
    cluster.cut_link(1)
    write_file(cluster.get_mount(1) / "new.txt", b"new")
    cluster.run_dev("kill" if IS_CONTROL else "wipe", office["standby"])
    cluster.run_dev("kill", office["primary"])
    cluster.run_dev("heal", "office1", "--no-wait")
    cluster.run_dev("start", office["standby"], "--no-wait")
    cluster.wait_serving(1, office["primary"])
    cluster.wait_for_status(1, "connected", True)
    print("drain:", format_result(cluster.run_in_office(1, "drain", check=False)))
    is_closed = cluster.try_on_hub("office", "close", "office1")
    return ["office close gives up new.txt without --force"] if is_closed and "new.txt" not in read_files(cluster.get_mount(0)) else []


run_scenario(check_closure, "--hubs", "3")
