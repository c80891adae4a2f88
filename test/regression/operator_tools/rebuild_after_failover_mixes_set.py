"""After a rebuild of the hub, a shapefile and its copy each have one state, although one writer is absent and the other has lost its catalog.

While the object store is down, office0 renames two members into place, and then office1 tries to rename one, which must be refused.
A filer of office1 with an empty disk takes over, and office1 repeats its rename after the wait. Both offices' files must be kept.
With --control the filers of office1 keep running.
"""

import shutil
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def try_rename(cluster):
    return run_shell("mv edited.dbf roads.dbf", cluster.get_path(1), check=False, timeout_seconds=120).returncode == 0


def check_set(cluster):
    run_shell("for suffix in shp dbf; do echo old > roads.$suffix; echo new > draft.$suffix; done; echo new, edited > edited.dbf", cluster.get_path(0))
    cluster.wait_committed()
    run_shell("cat draft.* edited.dbf", cluster.get_path(1))
    time.sleep(6)  # each hub node stores its record every 5 s
    detached = cluster.object_store.rename(cluster.work_directory / "detached-objects")
    cluster.object_store.touch()
    run_shell("for suffix in shp dbf; do mv draft.$suffix roads.$suffix; done", cluster.get_path(0))
    violations = ["drain succeeds without the object store"] * (cluster.run_in_office(0, "drain", "--timeout", "5s", check=False).returncode == 0)
    violations += ["office1 gets a set with uncommitted renames"] * try_rename(cluster)
    office = cluster.get_office_status(1)
    cluster.run_dev("kill", "hub0")
    cluster.run_dev("cut", "office0")
    if not IS_CONTROL:
        for role in ("standby", "primary"):
            cluster.run_dev("kill", office[role])
        shutil.rmtree(cluster.get_data_directory(office["standby"]))
    cluster.object_store.unlink()
    detached.rename(cluster.object_store)
    cluster.rebuild_hub(["hub0"])
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    if not IS_CONTROL:
        cluster.run_dev("start", office["standby"], "--no-wait")
        cluster.wait_serving(1, office["primary"])
        cluster.run_dev("start", office["primary"], "--no-wait")
    time.sleep(cluster.get_status()["regrant_wait_seconds"] + 5)
    cluster.wait_for_status(1, "connected", True)
    require_condition(wait_until(lambda: try_rename(cluster), 60, 1), "office1 cannot rename its file after the wait")
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1))
    states = {path[:-4]: (tree.get(path[:-3] + "shp"), tree.get(path[:-3] + "dbf")) for path in tree if path.startswith("roads")}
    violations += ["the head is not the set that office1 has edited"] * (states.pop("roads", None) != (b"old\n", b"new, edited\n"))
    return violations + [f"the copies are {states}, expected the set of office0"] * (list(states.values()) != [(b"new\n", b"new\n")])


run_scenario(check_set, "--lease-term", "20s")
