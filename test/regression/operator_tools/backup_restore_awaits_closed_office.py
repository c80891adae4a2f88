"""A hub that is restored from a backup made after `office close` must not wait for that office.

office1 is switched off when office2 is closed, and starts again after the restore. With --control it keeps running.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.files import write_file


def check_wait(cluster):
    write_file(cluster.get_mount(0) / "plan.dwg", b"base")
    cluster.wait_committed()
    time.sleep(12)  # heartbeats deliver the list of offices
    stopped_nodes = [] if IS_CONTROL else ["office1-a", "office1-b"]
    for office in (1, 2):
        cluster.run_in_office(office, "drain")
    cluster.stop_filers(2)
    for node in stopped_nodes:
        cluster.run_dev("kill", node)
    cluster.run_on_node("hub0", "office", "close", "office2")
    time.sleep(12)
    backup_id = cluster.create_backup()
    cluster.stop_hub()
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    for node in stopped_nodes:
        cluster.run_dev("start", node, "--no-wait")
    time.sleep(5)
    is_connected = wait_until(lambda: cluster.get_office_status(0)["connected"], 40, 1)
    status = cluster.run_in_office(0, "status").stdout
    print(status)
    require_condition(is_connected or "office2" in status, "office0 is disconnected for another reason")
    return [] if is_connected else ["the restored hub waits for office2, which was closed before the backup"]


run_scenario(check_wait, *RECOVERY_FLAGS, "--offices", "3")
