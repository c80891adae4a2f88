"""Two SMB editors reconnect before each save, as after an idle disconnect. Each outdated save must leave a visible copy.

With --control the clients keep their connections.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import contains_text
from harness.smb import SMB_FLAGS, retry_while_refused

ORIGINAL = b"".join(b"line %d of the notes\n" % index for index in range(50))


class Editor:
    def __init__(self, cluster, office, user):
        self.cluster, self.session = cluster, cluster.connect_user(office, user)
        self.buffer = bytes(self.session.read_file("notes.txt"))
        self.office, self.user = office, user

    def save_edit(self, text):
        if not IS_CONTROL:
            self.session.connection.disconnect()
            time.sleep(1)
            self.session = self.cluster.connect_user(self.office, self.user)
        self.buffer += text + b"\n"
        retry_while_refused(lambda: self.session.write_file("notes.txt", self.buffer))
        self.cluster.wait_committed()


def check_copies(cluster):
    cluster.connect_user(0, "user2").write_file("notes.txt", ORIGINAL)
    cluster.wait_committed()
    alice = Editor(cluster, 0, "alice")
    alice.save_edit(b"alice1")
    bob = Editor(cluster, 1, "bob")
    bob.save_edit(b"bob1")
    violations = []
    for editor, text, replaced_text in ((alice, b"alice2", b"bob1"), (bob, b"bob2", b"alice2")):
        editor.save_edit(text)
        if not contains_text(cluster.read_tree(1), replaced_text):
            violations.append(f"no visible file has {replaced_text}; listed: {contains_text(cluster.read_hidden_copies(1), replaced_text)}")
    return violations


run_scenario(check_copies, *SMB_FLAGS, "--rtt", "30ms")
