"""A revert from another office succeeds without a warning while the user's office is still uploading that user's saves.

The files become the encrypted versions after it has returned. With --control the revert starts after the upload.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import MIB, mark_time, read_file, write_file
from harness.processes import BOB_UID, call_as, format_result

FILE_COUNT, ORIGINAL = 12, b"original"


def encrypt_files(paths):
    for path in paths:
        with open(path, "r+b") as file:
            file.read()
            file.seek(0)
            file.write(os.urandom(3 * MIB))


def check_revert(cluster):
    directory = cluster.get_mount(0) / "bridge"
    directory.mkdir()
    paths = [directory / f"{index}.dwg" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, ORIGINAL)
        path.chmod(0o666)
    cluster.wait_committed()
    instant = mark_time()
    call_as(BOB_UID, encrypt_files, paths)
    cluster.run_in_office(1, "user", "block", BOB_UID)
    time.sleep(5)
    if IS_CONTROL:
        cluster.wait_committed()
    else:
        require_condition(not cluster.try_wait_committed(1), "office0 has no uncommitted save")
    result = cluster.run_in_office(1, "revert", "/", "--user", BOB_UID, "--since", instant.isoformat(), check=False)
    cluster.wait_committed()
    encrypted_count = sum(read_file(path) != ORIGINAL for path in paths)
    print(f"revert: {format_result(result)}\n{encrypted_count} of {FILE_COUNT} files are encrypted")
    return result.returncode == 0 and encrypted_count > 0


run_scenario(check_revert, "--link-rate", "10Mbit")
