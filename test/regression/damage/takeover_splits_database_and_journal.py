"""A database and its write-ahead log are split between two conflict copies, so that no copy has the last acknowledged state.

The journal's upload is in progress when the standby dies. The database is then saved through the hub. The primary dies, and both
filers return with their disks, the standby first. With --control the journal's upload has finished.
"""

from harness.checks import run_script
from harness.cluster import start_cluster
from harness.journalupload import check_takeover


def lacks_complete_set(cluster, title):
    tree = {name: content[:3] for name, content in cluster.read_tree(1).items()}
    print(f"{title}: {tree}")
    return not any(content == b"new" and tree.get(name + "-wal") == b"wal" for name, content in tree.items())


def check_copy():
    with start_cluster() as cluster:
        return check_takeover(cluster, "kill", lacks_complete_set)


run_script(check_copy)
