"""After a rebuild of the hub, a shapefile and its copy each have one state, although one writer is absent and the other has lost its catalog.

While the object store is down, office0 renames two members into place, and then office1 one. A filer of office1 with an empty disk
takes over, and its partner returns with that commit. With --control the filers of office1 keep running.
"""

import shutil
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import run_shell


def check_set(cluster):
    run_shell("for suffix in shp dbf; do echo old > roads.$suffix; echo new > draft.$suffix; done; echo new, edited > edited.dbf", cluster.get_path(0))
    cluster.wait_committed()
    run_shell("cat draft.* edited.dbf", cluster.get_path(1))
    time.sleep(6)  # each hub node stores its record every 5 s
    detached = cluster.object_store.rename(cluster.work_directory / "detached-objects")
    cluster.object_store.touch()
    run_shell("for suffix in shp dbf; do mv draft.$suffix roads.$suffix; done", cluster.get_path(0))
    cluster.run_in_office("office0", "drain")
    run_shell("mv edited.dbf roads.dbf", cluster.get_path(1))
    cluster.wait_committed()
    time.sleep(2)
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
    print_tree("office1", tree := cluster.read_tree(1))
    stems = [path.removesuffix(".dbf") for path, content in tree.items() if path.startswith("roads") and b"edited" in content]
    require_condition(stems, "the hub lacks the commit of office1")
    return [f"{stem}.shp is older than {stem}.dbf" for stem in stems if tree.get(f"{stem}.shp") != b"new\n"]


run_scenario(check_set, "--lease-term", "20s")
