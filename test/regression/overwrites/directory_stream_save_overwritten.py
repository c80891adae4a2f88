"""Two offices edit one named stream of a directory, and one's committed save is overwritten without any conflict copy.

With --control, the stream belongs to a file.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS


def check_edits(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    alice.write_file("site", b"base") if IS_CONTROL else alice.make_directory("site")
    alice.write_file("site:notes", b"base")
    cluster.wait_committed()

    def edit_as_bob():
        with bob.open_file("site:notes", share=0) as stream:
            stream.write(stream.read_all() + b" bob")

    with alice.open_file("site:notes", share=0) as stream:
        buffer = stream.read_all()
        status = capture_status(edit_as_bob)
        cluster.wait_committed()
        capture_status(stream.write, buffer + b" alice")
    cluster.wait_committed()
    copy_paths = [conflict["copy_path"] for conflict in cluster.list_conflicts()]
    contents = [capture_status(bob.read_file, f"{path}:notes") for path in ["site", *copy_paths]]
    print(f"bob's edit: {status or 'SUCCESS'}; copies: {copy_paths}; streams of the head and the copies: {contents}")
    return status is None and b"base bob" not in contents


run_scenario(check_edits, *SMB_FLAGS)
