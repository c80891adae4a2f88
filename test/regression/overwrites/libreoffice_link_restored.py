"""The replay of TestApplicationsWithLinkRestoredInMidEdit for LibreOffice, with a pause in one save.

Alice edits through an outage, Bob saves after her lease has expired, and the link returns during her second save.
If that save pauses for 1.5 s before one of its reopens, Bob's version is neither the head nor a visible copy.
With --control, there is no pause.
"""

import itertools
import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS, retry_while_refused
from harness.smb2client import CREATE_NEW

DOCUMENT_BYTES = 200_000
temporary_numbers = itertools.count()


class Editor:
    def __init__(self, session, directory):
        self.session, self.directory, self.file = session, directory, None
        self.path, self.lock_path = f"{directory}/Loads.xlsx", f"{directory}/.~lock.Loads.xlsx#"

    def open_document(self):
        self.file = self.session.open_file(self.path)
        self.file.read_all()

    def save_document(self, label, run_hook=lambda step: None):
        temporary_path = f"{self.directory}/lu{next(temporary_numbers)}abc.tmp"
        self.close_document()
        with self.session.open_file(temporary_path, disposition=CREATE_NEW) as temporary:
            run_hook("after_create")
            self.open_document()
            self.session.write_file(self.lock_path, b"owner")
            self.file.close()
            temporary.write(label.encode().ljust(DOCUMENT_BYTES))
        self.session.rename_file(temporary_path, self.path, replace_if_exists=True)
        run_hook("after_rename")
        self.open_document()
        self.file.flush()
        self.file.close()
        self.open_document()

    def close_document(self):
        self.file.close()
        capture_status(self.session.delete_file, self.lock_path)


def run_replays(cluster):
    has_bug = False
    for paused_step in ("after_create", "after_rename"):
        alice, bob = Editor(cluster.connect_user(0, "alice"), paused_step), Editor(cluster.connect_user(1, "bob"), paused_step)
        alice.session.make_directory(paused_step)
        alice.session.write_file(alice.path, b"original".ljust(DOCUMENT_BYTES))
        cluster.wait_committed()
        alice.open_document()
        alice.session.write_file(alice.lock_path, b"owner")
        cluster.run_dev("cut", "office0")
        retry_while_refused(bob.open_document)
        bob.save_document("bob")
        bob.close_document()
        alice.save_document("alice 1")

        def run_hook(step):
            if step == "after_create":
                cluster.run_dev("heal", "office0", *(["--no-wait"] if IS_CONTROL else []))
            if step == paused_step and not IS_CONTROL:
                time.sleep(1.5)

        alice.save_document("alice 2", run_hook)
        alice.save_document("alice 3")
        alice.close_document()
        cluster.run_dev("heal", "office0")
        cluster.wait_committed()
        visible = {name: bob.session.read_file(f"{paused_step}/{name}").decode().strip() for name in bob.session.list_directory(paused_step)}
        copies = {conflict["copy_path"]: capture_status(bob.session.read_file, conflict["copy_path"])[:7] for conflict in cluster.list_conflicts(paused_step)}
        print(f"pause {paused_step}:\n  directory: {visible}\n  conflicts list --all: {copies}")
        has_bug |= "bob" not in visible.values()
    return has_bug


run_scenario(run_replays, *SMB_FLAGS, "--lease-term", "6s")
