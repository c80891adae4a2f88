"""A resolution takes effect whole or not at all (docs/cli.md, Resolve a conflict).

The copy of a geodatabase has a directory where the original has a file. The primary is killed during `conflicts resolve --keep copy`.
With --control the directory has a new name, and the same fault occurs.
"""

import subprocess
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree
from harness.processes import ALICE_UID, run_shell
from harness.project import find_copy, run_and_commit
from harness.rejected_documents import overtake_and_heal_link


def check_resolution(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    run_and_commit(cluster, 0, ALICE_UID, "mkdir x.gdb; echo base | tee x.gdb/table x.gdb/index")
    cluster.read_tree(0)
    cluster.cut_link(0)
    name = "other" if IS_CONTROL else "index"
    run_shell(f"umask 0; echo alice >> table; rm index; mkdir {name}; echo alice > {name}/part", cluster.get_path(0, "project/x.gdb"), ALICE_UID)
    overtake_and_heal_link(cluster, "echo bob >> x.gdb/table")
    copy_path = find_copy(cluster)
    original, copy = cluster.read_tree(1, "project/x.gdb"), cluster.read_tree(1, copy_path)
    cluster.run_dev("link", "office1", "--rtt", "100ms")
    arguments = ["conflicts", "resolve", f"/{copy_path}/table", "--keep", "copy", "--directory", cluster.directory, "--office", "office1"]
    command = subprocess.Popen([cluster.binary, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    directory = cluster.get_mount(1) / "project/x.gdb"
    while command.poll() is None and (directory / "index").exists() and not (directory / "other").exists():
        time.sleep(0.005)
    cluster.fail_over_and_connect(1)
    print(command.communicate(timeout=120)[0].strip(), "\nexit status", command.returncode)
    cluster.wait_committed()
    time.sleep(5)
    print_tree("office0", tree := cluster.read_tree(0, "project/x.gdb"))
    tree = {path: content for path, content in tree.items() if path != "other/" or "other/part" in tree}
    return [] if tree in (original, copy) else [f"x.gdb has {list(tree)}, expected {list(original)} or {list(copy)}"]


run_scenario(check_resolution, "--lease-term", "8s")
