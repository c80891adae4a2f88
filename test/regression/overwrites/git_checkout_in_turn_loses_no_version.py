"""Two users work in one git working tree in turn. `git checkout` replaces a file without reading it, as an outdated editor does,
so the replaced version may become a visible copy. The tracked file must be right, and a conflict copy must have that version.

Alice commits a file. Bob changes it on a branch and commits. Alice checks out the first branch again.
With --control Alice runs all commands, and no copy is visible.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, run_shell

GROUP_ID = 22000
PREFIX = 'umask 002; export HOME="$PWD/.." GIT_CONFIG_GLOBAL="$PWD/../gitconfig"; '
STEPS = (
    "git init -q --shared --template= -b main .; seq 100 > notes.txt; git add .; git commit -qm first; git status -s",
    "git checkout -qb topic; sed -i 1d notes.txt; sleep 1.1; git commit -qam second",
    "git checkout -q main",
)


def check_checkout(cluster):
    with open(cluster.get_path(0, "gitconfig"), "w") as file:
        file.write("[safe]\ndirectory=*\n[user]\nname=user\nemail=user@example.org\n")
    os.mkdir(directory := cluster.get_path(0, "project"))
    os.chown(directory, 0, GROUP_ID)
    os.chmod(directory, 0o2775)
    for index, step in enumerate(STEPS):
        cluster.wait_committed()
        time.sleep(2)
        office = 0 if IS_CONTROL else index % 2
        run_shell(PREFIX + step, cluster.get_path(office, "project"), (ALICE_UID, BOB_UID)[office], [GROUP_ID])
    cluster.wait_committed()
    first, second = (b"".join(b"%d\n" % line for line in range(start, 101)) for start in (1, 2))
    visible, listed = cluster.collect_kept_contents("project")
    copies = [content for name, content in visible.items() if "(conflict" in name]
    checks = {
        "notes.txt is not the first version": visible["notes.txt"] == first,
        "no conflict copy has Bob's version": IS_CONTROL or second in copies + listed,
        f"{len(copies)} visible copies, expected at most Bob's version": copies in ([], [second] * (not IS_CONTROL)),
        "git lacks Bob's version": run_shell(PREFIX + "git fsck && git show topic:notes.txt", directory, ALICE_UID, [GROUP_ID]).stdout.endswith(second.decode()),
    }
    return [violation for violation, is_correct in checks.items() if not is_correct]


run_scenario(check_checkout)
