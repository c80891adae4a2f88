"""A resolution takes effect whole or not at all (docs/cli.md, Resolve a conflict).

The copy of a geodatabase has a file where the original has a directory. The link fails during
`conflicts resolve --keep copy`. With --control the file has a new name, and the link fails too.
"""

import subprocess
import time

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import ALICE_UID, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; echo base > x.gdb/table")
    cluster.read_tree(0)
    cluster.cut_link(0)
    run_shell(f"umask 0; echo alice >> table; echo alice > {'other' if IS_CONTROL else 'index'}", cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "cd x.gdb; echo bob >> table; mkdir index; echo bob > index/part")
    copy_path = find_copy(cluster)
    original, copy = cluster.read_tree(1, "project/x.gdb"), cluster.read_tree(1, copy_path)
    cluster.run_dev("link", "office1", "--rtt", "200ms")
    arguments = ["conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy", "--directory", cluster.directory, "--office", "office1"]
    command = subprocess.Popen([cluster.binary, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    wait_until(lambda: not (cluster.get_mount(0) / "project/x.gdb/index").exists(), 1 if IS_CONTROL else 20, 0.005)
    cluster.cut_link(1)
    print(command.communicate(timeout=60)[0].strip(), "\nexit status", command.returncode)
    cluster.heal_link(1)
    time.sleep(5)
    cluster.wait_committed()
    print_tree("office0", tree := cluster.read_tree(0, "project/x.gdb"))
    return [] if tree in (original, copy) else [f"x.gdb has {list(tree)}, expected {list(original)} or {list(copy)}"]


run_scenario(check_resolution, "--lease-term", "8s")
