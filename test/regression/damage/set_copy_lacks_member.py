"""The conflict copy of a file set lacks an acknowledged journal, which is on a filer that is down, and does not get it later.

The journal's upload is in progress when the standby's disk is lost. The database is saved through the hub. The primary dies,
the emptied standby takes over, and the primary returns. With --control the journal's upload has finished.
"""

from harness.checks import run_script
from harness.cluster import start_cluster
from harness.journalupload import check_takeover


def has_incomplete_set(cluster, title):
    tree = {name: content[:3] for name, content in cluster.read_tree(1).items()}
    print(f"{title}: {tree}")
    return any(name.endswith(".gpkg") and content == b"new" and tree.get(name + "-wal") != b"wal" for name, content in tree.items())


def check_copy():
    with start_cluster() as cluster:
        return check_takeover(cluster, "wipe", has_incomplete_set)


run_script(check_copy)
