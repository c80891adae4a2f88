"""A user who can read a document cannot read the conflict copy beside it, if the mode of a directory above both excludes that user.

A backup program reaches them with CAP_DAC_READ_SEARCH, and a service through a working directory or a bind mount.
With --control everybody may search that directory.
"""

import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, switch_user

AS_BOB = f"setpriv --reuid={BOB_UID} --regid={BOB_UID} --clear-groups"
COMMANDS = {
    "capability": f"{AS_BOB} --inh-caps=+dac_read_search --ambient-caps=+dac_read_search cat projects/site/",
    "working directory": f"cd projects/site; {AS_BOB} cat ",
}


def check_copy(cluster):
    mount, path, violations = cluster.get_mount(0), cluster.get_path(0, "projects/site/pay.txt"), []
    run_shell("umask 0; mkdir -p projects/site; echo text > projects/site/pay.txt", mount, ALICE_UID)
    cluster.wait_committed()
    with switch_user(CAROL_UID):
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    cluster.run_program("end-session", path)
    os.write(descriptor, b"more\n")
    os.close(descriptor)
    run_shell(f"chmod {755 if IS_CONTROL else 750} projects", mount, ALICE_UID)
    cluster.wait_committed()
    copy_names = [copy_path.name for copy_path in mount.glob("projects/site/pay (conflict*")]
    require_condition(len(copy_names) == 1, f"the copies are {copy_names}, expected one")
    for case, command in COMMANDS.items():
        run_shell(f"{command}pay.txt", mount)
        if (result := run_shell(f"{command}'{copy_names[0]}'", mount, check=False)).returncode:
            violations.append(f"{case}: bob reads pay.txt, but {result.stderr.strip()}")
    return violations


run_scenario(check_copy)
