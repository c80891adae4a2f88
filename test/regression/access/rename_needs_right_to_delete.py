"""An SMB user who may only write a file's attributes renames the file or its stream, and one who may only read replaces a directory.

With --control, Bob tries to delete them instead.
"""

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import ALICE_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, ACCESS_READ, ACCESS_WRITE_ATTRIBUTES, EVERYONE_SID

ACCESS_MODIFY = 0x1301BF


def run_renames(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.make_directory("issued")
    alice.set_dacl("issued", [(0, 3, ACCESS_ALL, ALICE_SID), (0, 3, ACCESS_MODIFY, EVERYONE_SID)])
    alice.write_file("issued/plan.dwg", b"approved")
    alice.write_file("issued/plan.dwg:signature", b"signed")
    alice.make_directory("issued/inbox")
    for path in ("issued/plan.dwg", "issued/inbox"):
        alice.set_dacl(path, [(0, 0, ACCESS_ALL, ALICE_SID), (0, 0, ACCESS_READ | ACCESS_WRITE_ATTRIBUTES, EVERYONE_SID)])
    bob.make_directory("issued/other")

    def rename_through_handle(path, new_path):
        with bob.open_file(path, ACCESS_WRITE_ATTRIBUTES) as file:
            file.rename(new_path)

    if IS_CONTROL:
        statuses = [capture_status(bob.delete_file, f"issued/{name}") for name in ("plan.dwg:signature", "plan.dwg", "inbox")]
    else:
        statuses = [
            capture_status(rename_through_handle, "issued/plan.dwg:signature", ":note"),
            capture_status(rename_through_handle, "issued/plan.dwg", "issued/moved.dwg"),
            capture_status(bob.rename_file, "issued/other", "issued/inbox", True),
        ]
    print("statuses of the stream, the file and the directory:", statuses)
    return None in statuses or capture_status(alice.read_file, "issued/plan.dwg:signature") != b"signed"


run_scenario(run_renames, *SMB_FLAGS)
