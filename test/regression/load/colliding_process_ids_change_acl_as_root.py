"""Among about 100 SMB connections, two are served by processes whose IDs are equal modulo 4096. If Alice's request on one comes between
Bob's open and his change of an ACL on the other, the change is logged as root's, and takes effect although Bob is blocked.

With --control Alice uses a connection whose process ID does not collide.
"""

import time

from harness.checks import IS_CONTROL, SetupError, capture_status
from harness.cluster import run_scenario
from harness.guards import SETTINGS_DELAY_SECONDS, connect_share, run_and_print
from harness.processes import run_process
from harness.smb import BOB_SID, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, ACCESS_READ_CONTROL, ACCESS_WRITE_DAC, EVERYONE_SID

SLOT_COUNT, MAX_CONNECTION_COUNT, INHERIT_FLAGS, BOB_DACL = 4096, 350, 3, [(0, 0, ACCESS_ALL, BOB_SID)]


def list_descendants(root_id):
    parents = dict(map(int, line.split()) for line in run_process(["ps", "-e", "-o", "pid=,ppid="]).stdout.splitlines())
    descendants = {root_id}
    while added := {process_id for process_id, parent_id in parents.items() if parent_id in descendants} - descendants:
        descendants |= added
    return descendants


def find_colliding_sessions(cluster):
    """Returns two sessions of Bob whose processes have the same slot."""
    filer_id, sessions = cluster.get_node_status(cluster.get_office_status(0)["primary"])["process_id"], {}
    known_ids = list_descendants(filer_id)
    for count in range(MAX_CONNECTION_COUNT):
        session, process_ids = cluster.connect_user(0, "bob"), list_descendants(filer_id)
        new_ids, known_ids = process_ids - known_ids, process_ids
        if len(new_ids) == 1 and (earlier := sessions.setdefault(new_ids.pop() % SLOT_COUNT, session)) is not session:
            print(f"the process of connection {count + 1} collides")
            return earlier, session
        if count % 4 == 0:  # Other processes of the machine make the IDs irregular.
            run_process(["sh", "-c", f"for index in $(seq {count * 37 % 400}); do /bin/true; done"])
    raise SetupError(f"no two of {MAX_CONNECTION_COUNT} process IDs collide")


def check_author(cluster):
    bob, other = find_colliding_sessions(cluster)
    alice = connect_share(cluster, 0, "alice", "projects", None if IS_CONTROL else other.connection)
    alice.make_directory("job")
    alice.set_dacl("job", [(0, INHERIT_FLAGS, ACCESS_ALL, EVERYONE_SID)])
    for name in ("notes.txt", "plan.dwg"):
        alice.write_file(f"job/{name}", b"contents")
    run_and_print(cluster, 0, "user", "block", "bob")
    time.sleep(SETTINGS_DELAY_SECONDS)
    with bob.open_file("job/plan.dwg", ACCESS_WRITE_DAC | ACCESS_READ_CONTROL) as file:
        alice.read_file("job/notes.txt")
        print("the blocked user's change:", capture_status(file.set_dacl, BOB_DACL) or "success")
    cluster.wait_committed()
    run_and_print(cluster, 0, "activity", "/job/plan.dwg")
    return alice.get_dacl("job/plan.dwg") == BOB_DACL


run_scenario(check_author, *SMB_FLAGS, "--offices", "1", "--rtt", "10ms")
