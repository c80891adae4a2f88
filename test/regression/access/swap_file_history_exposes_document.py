"""vim's deleted swap file must not keep the text of a document readable in .snapshots, if the ACL of their directory is restrictive.

The document was made over SMB, so its mode is 0666 and only its ACL excludes Carol. Alice edits it with vim on the mount, and quits.
With --control, vim uses no swap file.
"""

import time

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb import ALICE_SID, CAROL, SMB_FLAGS
from harness.smb2client import ACCESS_ALL, ACCESS_READ, EVERYONE_SID

ALICE_UID, CAROL_UID, SMB_GID = 61001, 61003, 61000


def check_history(cluster):
    alice = cluster.connect_user(0, "alice")
    alice.make_directory("staff")
    alice.set_dacl("staff", [(0, 3, ACCESS_ALL, ALICE_SID), (0, 0, ACCESS_READ, EVERYONE_SID)])
    alice.write_file("staff/salaries.txt", b"secret 1\n")
    cluster.wait_committed()
    require_condition(capture_status(cluster.connect_user(1, CAROL).read_file, "staff/salaries.txt") == "ACCESS_DENIED", "Carol reads the document")
    start = int(time.time())
    swap_option = "-n" if IS_CONTROL else "-c preserve"  # An interactive vim writes its swap file after 4 idle seconds.
    run_shell(f"vim -u NONE -i NONE -N -es -c 'normal Gosecret 2' {swap_option} -c 'sleep 4' -c w -c 'sleep 4' -c q salaries.txt",
              cluster.get_path(0, "staff"), ALICE_UID, [SMB_GID])
    cluster.wait_committed()
    time.sleep(2)
    snapshots = " ".join(time.strftime(".snapshots/@GMT-%Y.%m.%d-%H.%M.%S", time.gmtime(second)) for second in range(start, int(time.time())))
    result = run_shell(f"grep -raos 'secret .' . {snapshots}", cluster.get_path(1, "staff"), CAROL_UID, [SMB_GID], check=False)
    return [f"Carol reads {line}" for line in result.stdout.splitlines()]


run_scenario(check_history, *SMB_FLAGS)
