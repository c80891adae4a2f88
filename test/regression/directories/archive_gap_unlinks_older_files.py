"""Deleting the increments after a missing one loses only the later commits (docs/recovery.md, The archive fails).

Directories are moved between shards after the missing increment. Their files were committed and archived before it.
With --control other files are created instead.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition, run_script, wait_until
from harness.cluster import HUB_NODES, RECOVERY_FLAGS, start_cluster
from harness.files import read_files, write_file
from harness.processes import format_result

DIRECTORY_COUNT = 8


def check_older_files():
    with start_cluster(*RECOVERY_FLAGS) as cluster:
        mount, expected = cluster.get_mount("office0"), [b"contents %d" % index for index in range(DIRECTORY_COUNT)]
        for index, data in enumerate(expected):
            (mount / f"src{index}/project").mkdir(parents=True)
            (mount / f"dst{index}").mkdir()
            write_file(mount / f"src{index}/project/plan.txt", data)
        cluster.wait_committed()
        time.sleep(8)
        shard_directory = cluster.object_store / "archive/0001/000001"
        older_names = set(os.listdir(shard_directory))
        for index in range(DIRECTORY_COUNT):
            write_file(mount / f"dst{index}/first.txt", b"later")
        time.sleep(4)
        for index in range(DIRECTORY_COUNT):
            if IS_CONTROL:
                write_file(mount / f"dst{index}/second.txt", b"later")
            else:
                (mount / f"src{index}/project").rename(mount / f"dst{index}/project")
        cluster.wait_committed()
        cluster.stop_hub()
        increments = sorted(name for name in set(os.listdir(shard_directory)) - older_names if name.startswith("log-"))
        require_condition(len(increments) >= 2, f"shard 1 has only {len(increments)} new increments")
        (shard_directory / increments[0]).unlink()
        cluster.rebuild_hub()
        require_condition(wait_until(lambda: any("the archive is damaged" in cluster.read_log(node) for node in HUB_NODES), 30), "no node reports the gap")
        for name in increments[1:]:  # the documented action
            (shard_directory / name).unlink()
        cluster.wait_committed()
        wait_until(lambda: set(expected) <= set(read_files(cluster.get_mount("office1")).values()), 60, 2)  # the hub links lost directories
        found = read_files(cluster.get_mount("office1"))
        print("files:", sorted(path for path in found if path.endswith("plan.txt")))
        print("fsck:", format_result(cluster.run_on_node("hub0", "fsck", check=False)))
        missing = [index for index, data in enumerate(expected) if data not in found.values()]
        for index in missing[:1]:
            print("browse --deleted:", format_result(cluster.run_in_office("office0", "browse", f"/src{index}", "--deleted", check=False)))
            print("download:", format_result(cluster.run_in_office("office0", "download", f"/src{index}/project/plan.txt", check=False)))
        return [f"src{index}/project/plan.txt was archived before the missing increment, and is in no directory" for index in missing]


run_script(check_older_files)
