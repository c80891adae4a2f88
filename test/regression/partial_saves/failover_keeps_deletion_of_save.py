"""A failover in the middle of a save keeps its deletion and its temporary file in all offices, and the deleted version can be restored.

One editor has opened plan.dwg for writing, deleted it, and begun its temporary file. Another has model.dwg open, has had a child process
write the temporary file, and has deleted the document. With --control each editor writes its temporary file itself, before the deletion.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import open_and_close, print_tree, write_file
from harness.processes import Program, run_shell
from harness.versions import restore_each_version


def check_documents(cluster):
    run_shell("mkdir a b; echo plan > a/plan.dwg; echo model > b/model.dwg", cluster.get_path(0))
    cluster.wait_committed()
    time.sleep(4)
    first, second = Program(0), Program(0)
    plan, model = cluster.get_path(0, "a/plan.dwg"), cluster.get_path(0, "b/model.dwg")
    first.call(open_and_close, plan)
    second.call(os.open, model, os.O_RDWR)
    if IS_CONTROL:
        first.call(write_file, plan + ".tmp", b"first half")
        second.call(write_file, model + ".tmp", b"new model")
    else:
        second.call(os.system, f"echo new model > {model}.tmp")
    second.call(os.unlink, model)
    first.call(os.unlink, plan)
    if not IS_CONTROL:
        first.call(write_file, plan + ".tmp", b"first half")
    cluster.restart_node(0, cluster.fail_over(0))
    cluster.wait_committed(150)
    expected = {"a/": None, "a/plan.dwg.tmp": b"first half", "b/": None, "b/model.dwg.tmp": b"new model" if IS_CONTROL else b"new model\n"}
    violations = [f"office{office} has {tree}" for office in (0, 1) if (tree := cluster.read_tree(office)) != expected]
    print_tree("office1", cluster.read_tree(1))
    cluster.run_in_office(0, "end-session", "/b/model.dwg")  # the lost handle keeps its lock
    previous = {"a/plan.dwg": b"plan\n", "b/model.dwg": b"model\n"}
    return violations + [f"the deleted {path} is lost" for path, content in previous.items() if restore_each_version(cluster, 0, path)[-1:] != [content]]


run_scenario(check_documents)
