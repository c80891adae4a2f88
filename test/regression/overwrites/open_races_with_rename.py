"""An open that races with a save's rename to its backup loads the document, whatever the backup's path and the open's access.

Alice saves by two renames. Bob's later save from the previous version must leave her edit in a visible file, and what he
writes through a handle on the backup must survive its deletion. Through the mount an O_PATH descriptor fixes the order.
Over SMB the two requests are sent at random offsets.
"""

import os
import random
import threading
import time

from harness.checks import capture_status, require_condition
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program
from harness.smb import SMB_FLAGS

BASE_CONTENT, ALICE_CONTENT, BOB_CONTENT = b"base", b"base+alice", b"base+bob"
SMB_TRIAL_COUNT, MAX_OFFSET_SECONDS = 50, 0.002
# By document: the paths to which the save renames it, and the flags of Bob's open.
CASES = {
    "subdirectory.xlsx": (["subdirectory.xlsx.9402F5D6/old"], os.O_RDONLY),
    "twice.dwg": (["32F50001.tmp", "twice.bak"], os.O_RDONLY),
    "writer.xlsx": (["32F50002.tmp"], os.O_RDWR),
    "overwriter.xlsx": (["32F50003.tmp"], os.O_RDWR),
}


def race_in_mount(directory, name, backup_names, flags):
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    path, temporary_path = directory / name, directory / "9D890000"
    alice.call(read_file, path)
    alice.call(write_file, temporary_path, ALICE_CONTENT)
    resolved_descriptor, backup_path = bob.call(os.open, path, os.O_PATH), path
    for backup_name in backup_names:
        alice.call(os.makedirs, (directory / backup_name).parent, 0o777, True)
        alice.call(os.rename, backup_path, backup_path := directory / backup_name)
    alice.call(os.rename, temporary_path, path)
    descriptor = bob.call(os.open, f"/proc/self/fd/{resolved_descriptor}", flags)
    require_condition(bob.call(os.read, descriptor, 100) == BASE_CONTENT, f"Bob has not loaded the previous version of {name}")
    if name == "overwriter.xlsx":
        bob.call(os.pwrite, descriptor, BOB_CONTENT, 0)
    bob.call(os.close, descriptor)
    alice.call(os.unlink, backup_path)
    if name != "overwriter.xlsx":
        bob.call(write_file, directory / "4E6E0000.part", BOB_CONTENT)
        bob.call(os.rename, directory / "4E6E0000.part", path)


def race_over_smb(alice, bob, index):
    """Returns whether Bob has loaded the previous version."""
    path, temporary_path, backup_path = (f"project/{name}" for name in (f"smb{index:03}.xlsx", f"9D89{index:04X}", f"32F6{index:04X}.tmp"))
    alice.read_file(path)
    alice.write_file(temporary_path, ALICE_CONTENT)
    timer = threading.Timer(MAX_OFFSET_SECONDS, alice.rename_file, (path, backup_path))
    timer.start()
    time.sleep(random.uniform(MAX_OFFSET_SECONDS, 3 * MAX_OFFSET_SECONDS))
    content = capture_status(bob.read_file, path)
    timer.join()
    alice.rename_file(temporary_path, path)
    alice.delete_file(backup_path)
    return content == BASE_CONTENT


def check_edits_are_visible(cluster):
    os.umask(0)
    os.mkdir(directory := cluster.get_mount(0) / "project")
    smb_names = [f"smb{index:03}.xlsx" for index in range(SMB_TRIAL_COUNT)]
    for name in [*CASES, *smb_names]:
        write_file(directory / name, BASE_CONTENT)
    cluster.wait_committed()
    for name, (backup_names, flags) in CASES.items():
        race_in_mount(directory, name, backup_names, flags)
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(0, "bob")
    loaded_names = [name for index, name in enumerate(smb_names) if race_over_smb(alice, bob, index)]
    require_condition(loaded_names, "Bob has not loaded the previous version of any document over SMB")
    for name in loaded_names:
        bob.write_file(f"project/{name}", BOB_CONTENT)
    visible, _ = cluster.collect_kept_contents("project")
    print(f"over SMB, Bob has loaded the previous version of {len(loaded_names)} documents")
    return [
        f"no visible file of {name} has {content}" for name in [*CASES, *loaded_names] for content in (ALICE_CONTENT, BOB_CONTENT)
        if content not in [kept for kept_name, kept in visible.items() if kept_name.startswith(name.split(".")[0])]
    ]


run_scenario(check_edits_are_visible, *SMB_FLAGS)
