"""Reads of the earlier versions of a file."""

from harness.cluster import Cluster
from harness.files import read_file
from harness.processes import call_as


def restore_each_version(cluster: Cluster, office: int, path: str) -> list[bytes]:
    """Restores each version of path in turn, and returns their contents, oldest first."""
    versions = cluster.query_office(office, "history", path)["versions"]
    contents = []
    for number in sorted(version["version"] for version in versions if version["kind"] == "file"):
        cluster.run_in_office(office, "restore", path, "--version", number)
        contents.append(call_as(0, read_file, cluster.get_path(office, path)))
    return contents
