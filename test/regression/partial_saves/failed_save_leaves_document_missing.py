"""A save that fails between its two renames leaves both files where its program put them, and must not keep the name locked.

The primary dies after the replacement is written, and then the link fails. The program moves the document into its temporary
directory, and cannot rename the replacement, whose lease is gone. The link returns at once. With --control the link stays up.
"""

import os
import time

from harness.checks import IS_CONTROL, capture_error, run_script, wait_until
from harness.cluster import start_cluster
from harness.files import open_and_close, print_tree, write_file
from harness.processes import ALICE_UID, Program, call_as, try_call_as

DOCUMENT, REPLACEMENT, DIRECTORY = "site/plan.dwg", "site/new 32F0A6FC.dat", "site/plan.dwg.DF80AF5B"
TIMEOUT_SECONDS = float(os.environ.get("TIMEOUT_SECONDS", 45))


def check_failed_save():
    with start_cluster("--lease-term", "12s") as cluster:
        call_as(0, os.mkdir, cluster.get_path(1, "site"))
        call_as(0, write_file, cluster.get_path(1, DOCUMENT), b"old")
        cluster.wait_committed()
        time.sleep(4)
        editor = Program(ALICE_UID)
        descriptor = editor.call(os.open, cluster.get_path(0, DOCUMENT), os.O_RDWR)
        editor.call(os.pread, descriptor, 100, 0)
        editor.call(os.mkdir, cluster.get_path(0, DIRECTORY))
        editor.call(write_file, cluster.get_path(0, REPLACEMENT), b"new")
        time.sleep(1)
        cluster.run_command("dev", "start", cluster.fail_over(0))
        cluster.wait_paired(0)
        try_call_as(0, open_and_close, cluster.get_path(1, REPLACEMENT))  # office1 takes the lease of the replacement
        if not IS_CONTROL:
            cluster.cut_link(0)
        print("move of the document:", capture_error(editor.call, os.rename, cluster.get_path(0, DOCUMENT), cluster.get_path(0, DIRECTORY + "/plan.dwg")))
        print("rename of the replacement:", capture_error(editor.call, os.rename, cluster.get_path(0, REPLACEMENT), cluster.get_path(0, DOCUMENT)))
        cluster.heal_link(0)
        expected = {DIRECTORY + "/plan.dwg": b"old", DOCUMENT if IS_CONTROL else REPLACEMENT: b"new"}

        def have_expected_files():
            return all({name: content for name, content in cluster.read_tree(office).items() if content is not None} == expected for office in (0, 1))

        if not wait_until(have_expected_files, TIMEOUT_SECONDS, 1):
            print_tree(f"office1 after {TIMEOUT_SECONDS} s", cluster.read_tree(1))
            return True
        return not wait_until(lambda: try_call_as(0, open_and_close, cluster.get_path(1, DOCUMENT), os.O_RDWR | os.O_CREAT) == "opened", 15, 1)


run_script(check_failed_save)
