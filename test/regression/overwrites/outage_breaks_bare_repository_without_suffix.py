"""Two offices each add a commit to a bare repository whose name lacks `.git`, during an outage that outlasts the term.

The conflict copy of the branch has spaces in its name, so `git fsck` fails. With --control the name has that suffix.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import format_result, run_shell

REPOSITORY = "project.git" if IS_CONTROL else "project"
PREFIX = f"export GIT_DIR={REPOSITORY} GIT_CONFIG_GLOBAL=/dev/null GIT_AUTHOR_NAME=user GIT_COMMITTER_NAME=user EMAIL=user@example.org; "
COMMIT = "git update-ref refs/heads/main $(git commit-tree {} $(git mktree < /dev/null))"


def check_repository(cluster):
    run_shell(PREFIX + "git init -q --bare --template= -b main; " + COMMIT.format("-m base"), cluster.get_path(0))
    cluster.wait_committed()
    cluster.cut_link(0)
    run_shell(PREFIX + COMMIT.format("-p main -m office0"), cluster.get_path(0))
    cluster.wait_for_regrant()
    run_shell(PREFIX + COMMIT.format("-p main -m office1"), cluster.get_path(1))
    cluster.heal_link(0)
    cluster.wait_committed()
    result = run_shell(PREFIX + "git fsck", cluster.get_path(1), check=False)
    return [f"git fsck: {format_result(result)}"] * (result.returncode != 0)


run_scenario(check_repository, "--lease-term", "20s")
