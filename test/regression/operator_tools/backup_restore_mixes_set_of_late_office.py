"""After the restore of a backup, an office first restores the newer versions of its saves' file sets (docs/recovery.md).

The office is cut off during the restored hub's wait. It has every member of the newer shapefile in its cache, and an
uncommitted save of one. With --control its link returns before the hub is restored.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import contains_text, edit_file, print_tree, write_file
from harness.processes import format_result


def check_file_set(cluster):
    directory = cluster.get_mount(0) / "p"
    directory.mkdir()
    for content in (b"v1", b"v2"):
        for extension in ("shp", "shx", "dbf"):
            write_file(directory / f"roads.{extension}", content)
        cluster.wait_committed()
        if content == b"v1":
            backup_id = cluster.create_backup()
    cluster.read_tree(0)
    time.sleep(12)  # the hub confirms that it has archived the commits
    cluster.run_dev("cut", "office0")
    edit_file(directory / "roads.dbf", b"+edit")
    cluster.stop_hub()
    if IS_CONTROL:
        cluster.wait_for_regrant()
        cluster.run_dev("heal", "office0", "--no-wait")
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(cluster.get_status()["regrant_wait_seconds"] + 4)
    cluster.heal_link(0)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1, "p"))
    require_condition(contains_text(tree, b"+edit"), "the save is missing")
    stem = next(name for name, content in tree.items() if b"+edit" in content).removesuffix("dbf")
    if tree.get(stem + "shp") == tree.get(stem + "shx") == b"v2":
        return []
    print(format_result(cluster.run_in_office(1, "conflicts", "list")))
    print(format_result(cluster.run_in_office(1, "conflicts", "resolve", f"/p/{stem}dbf", "--keep", "copy", check=False)))
    print_tree("after keeping the copy", cluster.read_tree(1, "p"))
    return [f"the saved .dbf of v2 is beside the .shp {tree.get(stem + 'shp')!r}"]


run_scenario(check_file_set, *RECOVERY_FLAGS, "--lease-term", "12s")
