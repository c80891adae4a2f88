"""Within the term, a cut-off office saves its leased files (C16). sed and cp cannot if another office made their backup.

With --control the backups do not exist.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import edit_file
from harness.processes import format_result, run_shell

COMMANDS = {
    "sed": "sed -i.orig s/$/x/ notes.txt",
    "cp": "echo new | cp --backup /dev/stdin notes.txt",
}


def check_saves(cluster):
    for name in COMMANDS:
        run_shell(f"mkdir {name}; cd {name}; echo old | tee notes.txt {'' if IS_CONTROL else 'notes.txt~ notes.txt.orig'}", cluster.get_path(1))
    cluster.wait_committed()
    time.sleep(4)
    cluster.read_tree(0)
    for name in COMMANDS:
        edit_file(cluster.get_path(0, f"{name}/notes.txt"), b"leased\n")
    cluster.wait_committed()
    time.sleep(2)
    cluster.cut_link(0)
    results = {name: run_shell(command, cluster.get_path(0, name), check=False) for name, command in COMMANDS.items()}
    return [f"{name}: {format_result(result)}" for name, result in results.items() if result.returncode]


run_scenario(check_saves)
