"""A cut-off user restricts a directory, and then opens private names in it. Another office changes the directory's mode after the term.

The restriction is rejected, so the private contents must stay unreadable. With --control the restriction takes effect.
"""

from harness.checks import IS_CONTROL
from harness.cluster import Cluster, run_scenario
from harness.files import read_file
from harness.processes import ALICE_UID, BOB_UID, run_shell, try_call_as

SECRET = b"salaries\n"
SCRIPTS = {
    "file": "chmod 700 staff; chmod 666 staff/pay",
    "directory": "chmod 700 staff; chmod 777 staff/private",
    "new": "mkdir -m 700 staff/new; echo salaries > staff/new/pay; chmod 700 staff; chmod 777 staff/new",
    "moved": "mkdir -m 700 new; mkdir new/deep; echo salaries > new/deep/pay; chmod 700 staff; mv new staff; chmod 777 staff/new",
    # This move may be refused.
    "arrived": "mkdir -m 700 own; mkdir own/new; echo salaries > own/new/pay; chmod 700 staff; mv own/new staff || true",
}


def check_widenings(cluster: Cluster) -> list[str]:
    for name in SCRIPTS:
        run_shell(f"umask 0; mkdir -p {name}/staff; cd {name}/staff; mkdir -m 700 private; echo salaries > private/pay; umask 077; echo salaries > pay",
                  cluster.get_path(0), ALICE_UID)
    cluster.wait_committed()
    cluster.read_tree(0)
    cluster.cut_link(0)
    for name, script in SCRIPTS.items():
        run_shell(f"umask 0; {script}", cluster.get_path(0, name), ALICE_UID)
    cluster.wait_for_regrant()
    if not IS_CONTROL:
        run_shell("chmod 775 */staff", cluster.get_path(1))
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    paths = [path for path, content in cluster.read_tree(1).items() if content == SECRET]
    violations = [f"Bob reads {path}" for path in paths if try_call_as(BOB_UID, read_file, cluster.get_path(1, path)) == SECRET]
    violations += [f"Alice cannot read {path}" for path in paths if try_call_as(ALICE_UID, read_file, cluster.get_path(1, path)) != SECRET]
    return violations + [f"the files are {paths}, expected 13"] * (len(paths) != 13)


run_scenario(check_widenings, "--lease-term", "15s")
