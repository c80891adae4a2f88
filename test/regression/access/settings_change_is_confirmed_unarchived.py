"""`snapshot create`, `user block` and `account remove` succeed while the object store is down, and a rebuilt hub has none of them.

With --control the object store works.
"""

import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import open_and_close, write_file
from harness.processes import BOB_UID, format_result, try_call_as
from harness.reverts import run_and_commit


def check_settings(cluster):
    run_and_commit(cluster, BOB_UID, "mkdir bridge; echo tender > bridge/plan.dwg")
    cluster.run_in_office(0, "account", "add", "dana", "--role", "administrator")
    time.sleep(6)  # each hub node stores its record every 5 s
    if not IS_CONTROL:
        detached = cluster.object_store.rename(cluster.work_directory / "detached-objects")
        cluster.object_store.touch()
    is_confirmed = {}
    for command in (("snapshot", "create", "/bridge", "Legal hold"), ("user", "block", BOB_UID), ("account", "remove", "dana")):
        result = cluster.run_in_office(0, *command, check=False)
        print(command, format_result(result))
        is_confirmed[command[0]] = result.returncode == 0
    require_condition(all(is_confirmed.values()) or not IS_CONTROL, "a command fails although the object store works")
    cluster.run_dev("kill", "hub0")
    if not IS_CONTROL:
        cluster.object_store.unlink()
        detached.rename(cluster.object_store)
    cluster.rebuild_hub(["hub0"])
    require_condition(wait_until(lambda: try_call_as(0, open_and_close, cluster.get_path(1, "bridge/plan.dwg")) == "opened", 60), "office1 cannot open a file after 60 s")
    time.sleep(5)
    is_lost = {
        "snapshot": not cluster.query_office(1, "snapshot", "list")["snapshots"],
        "user": try_call_as(BOB_UID, write_file, cluster.get_path(1, "bridge/plan.dwg"), b"encrypted") is None,
        "account": bool(cluster.query_office(1, "account", "list")["accounts"]),
    }
    return [f"the rebuilt hub has undone the confirmed `{name}` command" for name in is_lost if is_lost[name] and is_confirmed[name]]


run_scenario(check_settings, "--lease-term", "8s")
