"""A failover must not make half of a redirection of shell builtins the current version, although the shell itself has closed a duplicate.

`{ echo first; echo message >&2; echo second; } > report.csv` is one save. The shell copies its descriptor for the message, and
closes that copy as a program does that saves through a duplicate. With --control it prints no message.
"""

import os
import subprocess

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import print_tree, write_file


def check_head(cluster):
    write_file(path := cluster.get_path(0, "report.csv"), b"base\n")
    cluster.wait_committed()
    script = f'{{ echo first; {"" if IS_CONTROL else "echo message >&2;"} echo second; kill -STOP $$; echo third; }} > "$0"'
    with subprocess.Popen(["sh", "-c", script, path]) as shell:
        try:
            os.waitpid(shell.pid, os.WUNTRACED)
            node = cluster.fail_over(0)
        finally:
            shell.kill()
    cluster.restart_node(0, node)
    cluster.wait_committed()
    print_tree("office1", tree := cluster.read_tree(1))
    return tree["report.csv"] != b"base\n"


run_scenario(check_head)
