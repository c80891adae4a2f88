"""An orderly stop between the two renames of `sed -i.bak` leaves its backup and its complete temporary file in every office, as on a local disk.

A preloaded library pauses the real sed before its second rename. With --control the filer is not stopped until sed has finished.
"""

import os
import signal
import subprocess
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, run_process, run_shell

PAUSE_SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int rename(const char *source, const char *destination) {
    static int call_count;
    if (++call_count == 2) sleep(2);
    return renameat(AT_FDCWD, source, AT_FDCWD, destination);
}
"""
# The commands that precede the interrupted save, by directory name.
CASES = {"first_save": "true", "second_save": "sed -i.bak s/old/new/ plan.txt", "later_save": "true"}


def check_documents(cluster):
    library = cluster.work_directory / "pause.so"
    run_process(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input_text=PAUSE_SOURCE)
    for name in CASES:
        os.mkdir(directory := cluster.get_path(0, name))
        os.chown(directory, ALICE_UID, ALICE_UID)
        run_shell("echo old > plan.txt" + ("; sed -i.bak s/old/new/ plan.txt" if name == "later_save" else ""), directory, ALICE_UID)
    cluster.wait_committed()
    time.sleep(4)
    primary = cluster.get_office_status(0)["primary"]
    process_id = cluster.get_node_status(primary)["process_id"]
    editors = [subprocess.Popen(["sh", "-ec", f"{command}; LD_PRELOAD={library} sed -i.bak 's/$/ edited/' plan.txt"],
                                cwd=cluster.get_path(0, name), user=ALICE_UID, group=ALICE_UID) for name, command in CASES.items()]
    time.sleep(4 if IS_CONTROL else 0.7)
    os.kill(process_id, signal.SIGTERM)
    print("exit statuses:", [editor.wait() for editor in editors])
    require_condition(wait_until(lambda: not os.path.exists(f"/proc/{process_id}"), 30), "the primary still runs")
    cluster.wait_serving(0, primary)
    cluster.restart_node(0, primary)
    time.sleep(38)
    cluster.wait_committed()
    trees = {(office, name): cluster.read_tree(office, name) for office in (0, 1) for name in CASES}
    violations = []
    for (office, name), tree in trees.items():
        previous = b"old\n" if name == "first_save" else b"new\n"
        files = {"temporary" if key.startswith("sed") else key: content for key, content in tree.items()}
        if len(tree) != 2 or files != {"plan.txt.bak": previous, "plan.txt" if IS_CONTROL else "temporary": previous[:-1] + b" edited\n"}:
            violations.append(f"office{office} has {tree} in {name}")
    return violations


run_scenario(check_documents)
