"""`user block NAME` succeeds, and the domain user of that name keeps writing, if the filer has a Unix account of the same name.

The command blocks that account's UID instead. With --control the Unix account has another name.
"""

import time
from pathlib import Path

from harness.checks import IS_CONTROL, require_condition
from harness.domain import DOMAIN_PASSWORD, run_domain_scenario
from harness.processes import format_result, run_process

UNIX_NAME = "operator2" if IS_CONTROL else "dana"


def check_block(cluster, domain):
    accounts_path = cluster.work_directory / "passwd"
    accounts_path.write_text(Path("/etc/passwd").read_text() + f"{UNIX_NAME}:x:21500:21500::/:/bin/sh\n")
    run_process(["mount", "--bind", accounts_path, "/etc/passwd"])  # The mount namespace is private.
    domain.run_tool("user", "create", "dana", DOMAIN_PASSWORD)
    output = domain.run_smbclient("dana", "put /etc/passwd before.txt")
    require_condition("NT_STATUS_" not in output, f"dana cannot write before the block: {output}")
    cluster.wait_committed()
    print("the activity log has", cluster.query_office(0, "activity")["changes"][0]["user"])
    result = cluster.run_in_office(0, "user", "block", "dana", check=False)
    time.sleep(6)
    output = domain.run_smbclient("dana", "put /etc/passwd after.txt")
    print(f"user block: {format_result(result)}\nwrite after the block: {output}")
    return result.returncode == 0 and (cluster.get_mount(0) / "after.txt").exists()


run_domain_scenario(check_block)
