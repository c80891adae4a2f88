"""Two SMB editors that have reconnected count as plotters, so an outdated save hides the colleague's edit.

With --control the clients keep their connections.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import contains_text, print_tree
from harness.smb import SMB_FLAGS, retry_while_refused


class Editor:
    def __init__(self, cluster, office, user):
        self.cluster, self.office, self.user = cluster, office, user
        self.session = cluster.connect_user(office, user)
        self.buffer = bytes(self.session.read_file("notes.txt"))

    def save_edit(self, text):
        self.buffer += text
        retry_while_refused(lambda: self.session.write_file("notes.txt", self.buffer))
        self.cluster.wait_committed()

    def reconnect_session(self):
        self.session.connection.disconnect()
        time.sleep(1)
        self.session = self.cluster.connect_user(self.office, self.user)


def check_copy(cluster):
    cluster.connect_user(0, "user2").write_file("notes.txt", b"base")
    cluster.wait_committed()
    alice = Editor(cluster, 0, "alice")
    alice.save_edit(b" alice1")
    bob = Editor(cluster, 1, "bob")
    bob.save_edit(b" bob1")
    if not IS_CONTROL:
        alice.reconnect_session()
        bob.reconnect_session()
    alice.save_edit(b" alice2")
    bob.save_edit(b" bob2")
    print_tree("office1", tree := cluster.read_tree(1))
    print("listed copies:", cluster.read_hidden_copies(1))
    return not contains_text(tree, b"alice2")


run_scenario(check_copy, *SMB_FLAGS)
