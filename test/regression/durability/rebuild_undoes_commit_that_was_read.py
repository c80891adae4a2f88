"""Another office reads a commit while the hub's write to the archive is in flight. The hub is then lost and rebuilt, and the author's office is cut off.

The reader's write-open must get the version that it has read. With --control the write to the archive completes.
"""

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import call_as, try_call_as
from harness.slowstore import start_slow_store
from harness.unarchived import ARCHIVE_PREFIX, load_after_rebuild, start_with_first_version


def check_commit(cluster):
    with start_slow_store(cluster.work_directory) as store:
        path = start_with_first_version(cluster, store)
        store.held_prefix = None if IS_CONTROL else ARCHIVE_PREFIX
        call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"new")
        is_read = wait_until(lambda: try_call_as(0, read_file, path) == b"new", 20)
        if IS_CONTROL:
            require_condition(is_read, "office1 has not read the save after 20 s")
            cluster.wait_committed()
        cluster.run_dev("kill", "hub0")
        cluster.run_dev("cut", "office0")
        loaded = load_after_rebuild(cluster, store, path)
        print(f"office1 has read the save: {is_read}; its write-open after the rebuild loads {loaded}")
        cluster.heal_link(0)
        cluster.wait_committed()
        require_condition(b"new" in cluster.read_tree(1).values(), "the save is in no file after office0 has returned")
        return [f"office1 has read b'new', and its later write-open loads {loaded}"] * (is_read and loaded != b"new")


run_scenario(check_commit, starts_cluster=False)
