"""Steps that the scripts of backups share. The cluster has one hub node."""

import time


def create_backup(cluster):
    """Returns the ID of a backup that has all earlier saves."""
    cluster.wait_committed()
    time.sleep(6)  # the hub node stores its record every 5 s
    return cluster.create_backup()


def stop_hub(cluster):
    cluster.run_dev("kill", "hub0")
    cluster.wait_for_status(0, "connected", False)


def restart_hub(cluster, backup_id):
    """Restores backup_id, or with None rebuilds the hub from its own object store. Returns when the offices show the result."""
    if backup_id:
        cluster.object_store.rename(cluster.work_directory / f"old-objects-{time.monotonic_ns()}")
        cluster.run_program("backup", "restore", cluster.repository, backup_id, "--object-store", cluster.object_store, input_text=cluster.read_bucket_key())
    cluster.rebuild_hub(["hub0"])
    for office in (0, 1):
        cluster.wait_for_status(office, "connected", True, 90)
    cluster.wait_committed()
    time.sleep(3)
    cluster.wait_committed()
