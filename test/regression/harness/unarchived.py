"""Steps of the scripts in which office1 reads a commit of plan.dwg that the archive lacks. The cluster has one hub node."""

import time

from harness.checks import require_condition, wait_until
from harness.files import edit_file, read_file, write_file
from harness.processes import call_as, try_call_as

ARCHIVE_PREFIX = b"PUT /bucket/tree/archive/"


def start_with_first_version(cluster, store):
    """Starts cluster on the SlowStore store, commits b"old", and returns the file's path in office1."""
    cluster.object_store, path = store.url, cluster.get_path(1, "plan.dwg")
    cluster.start("--lease-term", "8s", "--object-store", store.url)
    call_as(0, write_file, cluster.get_path(0, "plan.dwg"), b"old")
    cluster.wait_committed()
    require_condition(call_as(0, read_file, path) == b"old", "office1 lacks the first version")
    time.sleep(6)  # each hub node stores its record every 5 s
    return path


def load_after_rebuild(cluster, store, path):
    """Rebuilds the stopped hub, and returns what a write-open of path then loads."""
    store.held_prefix = None
    cluster.rebuild_hub(["hub0"])
    require_condition(wait_until(lambda: isinstance(try_call_as(0, edit_file, path, b""), bytes), 90), "office1 cannot open the file after 90 s")
    return call_as(0, edit_file, path, b"")
