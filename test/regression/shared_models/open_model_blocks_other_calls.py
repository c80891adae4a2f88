"""While a participant has a shared model open for writing, calls that need a commit of its office get no answer for 10 minutes.

Alice has the log and the model open, has saved eperms.dat, and is idle. Each directory has one such call, which one server answers at once:
  local_removal   a colleague's `rm -r Tower_backup` on the mount
  smb_removal     the same over SMB, which blocks that connection
  lock_file       another office creates job.lock, which Alice has created and deleted around her save
  permissions     another office's chmod of Tower_backup, after two in Alice's office
Trigger: the open model. With --control Alice has closed it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, LOG, MODEL, OWNERS, create_model
from harness.processes import run_with_timeout
from harness.smb import CAROL

CASES, TIMEOUT_SECONDS = ("local_removal", "smb_removal", "lock_file", "permissions"), 80


def remove_directory(session, path):
    session.connection.timeout_seconds = TIMEOUT_SECONDS
    for name in session.list_directory(path):
        session.delete_file(f"{path}/{name}")
    session.delete_file(path)


def check_waits(cluster):
    alice = cluster.connect_user(0, "alice")
    for case in CASES:
        alice.make_directory(case)
        create_model(alice, f"{case}/")
    cluster.wait_committed()
    time.sleep(4)
    for case in CASES:
        log, model = alice.open_file(f"{case}/{LOG}"), alice.open_file(f"{case}/{MODEL}")
        if case == "lock_file":
            alice.write_file("lock_file/job.lock", b"alice")
        alice.write_file(f"{case}/{OWNERS}", b"second")
        if case == "lock_file":
            alice.delete_file("lock_file/job.lock")
        if case.endswith("removal"):
            log.close()
        if IS_CONTROL:
            model.close()
    for mode in ("700", "777"):
        run_with_timeout(f"chmod {mode} {cluster.get_path(0, 'permissions/Tower_backup')}", 10)
    time.sleep(2)
    commands = {
        "local_removal": f"rm -r {cluster.get_path(0, 'local_removal/Tower_backup')}",
        "lock_file": f"touch {cluster.get_path(1, 'lock_file/job.lock')}",
        "permissions": f"chmod 755 {cluster.get_path(1, 'permissions/Tower_backup')}",
    }
    with ThreadPoolExecutor() as executor:
        calls = {case: executor.submit(run_with_timeout, command, TIMEOUT_SECONDS) for case, command in commands.items()}
        calls["smb_removal"] = executor.submit(capture_status, remove_directory, cluster.connect_user(0, CAROL), "smb_removal/Tower_backup")
    results = {case: call.result() or "ok" for case, call in calls.items()}
    print(results)
    return [f"{case}: no answer within {TIMEOUT_SECONDS} s" for case, result in results.items() if result.startswith(("no result", "TIMEOUT"))]


run_scenario(check_waits, *CLUSTER_FLAGS)
