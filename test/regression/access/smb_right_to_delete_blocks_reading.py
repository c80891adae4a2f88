"""bob may list a directory and read a file through handles with all rights that he has, although a mode denies their deletion.

With --control the mode allows it.
"""

import struct

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb2client import ACCESS_ALL, EVERYONE_SID, QUERY_DIRECTORY, encode_name

ALICE_UID, MAXIMUM_ALLOWED, RESTART_SCANS, REOPEN = 61001, 0x02000000, 0x01, 0x10


def list_directory(session, path, access):
    with session.open_file(path, access) as directory:
        for flags in (0, RESTART_SCANS, REOPEN):
            session.call(QUERY_DIRECTORY, struct.pack("<HBBI16sHHI", 33, 1, flags, 0, directory.file_id, 96, 2, 65536) + encode_name("*"))
        session.list_directory(path)


def read_file(session, path, access):
    with session.open_file(path, access) as file:
        file.read_all()


def check_reads(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, EVERYONE_SID)])
    run_shell(f"umask 0; mkdir -m {777 if IS_CONTROL else 755} issued; mkdir issued/old; echo text > issued/plan", cluster.get_path(0, "site"), ALICE_UID)
    cases = [(list_directory, "old", ACCESS_ALL), (list_directory, "old", MAXIMUM_ALLOWED), (read_file, "plan", MAXIMUM_ALLOWED)]
    return [f"{name} with access {access:#x}: {status}" for read, name, access in cases if (status := capture_status(read, bob, f"site/issued/{name}", access))]


run_scenario(check_reads, "--smb")
