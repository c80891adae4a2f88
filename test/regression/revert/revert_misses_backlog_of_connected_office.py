"""Bob encrypts files faster than his office's link carries them, and is blocked. A revert in another office succeeds, and the files stay encrypted.

It calls Bob's own uncommitted saves somebody else's, or does not mention them. In Bob's office the command fails meanwhile.
With --control the backlog commits first.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, format_result, run_shell
from harness.reverts import mark_start_time, run_and_commit


def check_revert(cluster):
    run_and_commit(cluster, ALICE_UID, "mkdir bridge; for index in $(seq 8); do echo drawing > bridge/$index.dwg; done")
    start_time = mark_start_time(cluster)
    run_and_commit(cluster, BOB_UID, "for index in 1 2; do echo marker >> bridge/$index.dwg; done")
    run_shell("for index in $(seq 8); do head -c 8000000 /dev/urandom > bridge/$index.dwg; done", cluster.get_mount(0), BOB_UID)
    cluster.run_in_office(1, "user", "block", BOB_UID)
    if IS_CONTROL:
        cluster.wait_committed(120)
    result = cluster.run_in_office(1, "revert", "/", "--user", BOB_UID, "--since", start_time, check=False)
    print(format_result(result))
    cluster.wait_committed(120)
    encrypted_names = sorted(path.name for path in (cluster.get_mount(1) / "bridge").iterdir() if path.stat().st_size != len("drawing\n"))
    return [f"revert has succeeded, and {encrypted_names} are encrypted"] * (result.returncode == 0 and bool(encrypted_names))


run_scenario(check_revert, "--link-rate", "20Mbit")
