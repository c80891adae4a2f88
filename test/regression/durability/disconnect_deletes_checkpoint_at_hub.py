"""Without a standby, an SMB client's disconnection deletes its checkpoint at the hub before the recovery copy has arrived there.

The client writes 1 MiB and pauses, so the hub has those answered writes. It writes 3 MiB more and loses its connection. The recovery
copy awaits its upload, and the deletion of the checkpoint, a batch of its own, overtakes it. The primary then loses its disk, and
no copy has the first MiB. With --control the client stays connected.
"""

import os
import shutil
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import MIB, write_file

LATER_MIB = 3


def check_checkpoint(cluster):
    write_file(cluster.get_path(0, "model.dgn"), b"first version")
    os.chmod(cluster.get_path(0, "model.dgn"), 0o666)
    cluster.wait_committed()
    standby = cluster.get_office_status(0)["standby"]
    cluster.run_dev("kill", standby)
    require_condition(cluster.wait_for_mode("write-through"), "office0 does not write through")
    alice, answered = cluster.connect_user(0, "alice"), os.urandom(MIB)
    model = alice.open_file("model.dgn")
    model.write(answered)
    time.sleep(5)
    cluster.run_dev("link", "office0", "--link-rate", "2Mbit")
    for index in range(1, LATER_MIB + 1):
        model.write(os.urandom(MIB), index * MIB)
    if not IS_CONTROL:
        cluster.connections[-1].disconnect()
    time.sleep(3)
    primary = cluster.kill_primary(0)
    shutil.rmtree(cluster.get_data_directory(primary))
    cluster.run_dev("link", "office0", "--link-rate", "100Mbit")
    cluster.run_dev("start", standby)
    cluster.wait_serving(0, primary)

    def is_kept():
        return any(content and content.startswith(answered) for content in {**cluster.read_tree(0), **cluster.read_hidden_copies(0)}.values())

    is_found = wait_until(is_kept, 45, 2)
    print({path: len(content or b"") for path, content in cluster.read_tree(0).items()}, cluster.search_log(standby, "taking over"))
    return [] if is_found else ["no file or copy has the MiB that was answered and stored at the hub"]


run_scenario(check_checkpoint, "--smb", "--offices", "1", "--link-rate", "100Mbit")
