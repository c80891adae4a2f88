"""If winbind takes over 1 s at a domain user's first change, the filer logs all later changes of that user without the name.

`activity`, `user block` and `revert` then do not find the user by name, although winbind has long recovered.
With --control winbind is not paused.
"""

import os
import signal
import threading
import time

from harness.checks import IS_CONTROL
from harness.domain import DOMAIN_PASSWORD, run_domain_scenario
from harness.processes import format_result, run_process
from harness.smb2client import Connection, Session

PAUSE_SECONDS = 2


def pause_winbind(cluster):
    """Stops the winbindd that the serving filer has started, for PAUSE_SECONDS."""
    filer_process_id = cluster.get_node_status(cluster.get_office_status(0)["primary"])["process_id"]
    children = [line.split() for line in run_process(["ps", "-o", "pid=,comm=", "--ppid", filer_process_id]).stdout.splitlines()]
    process_id = next(int(fields[0]) for fields in children if fields[1] == "winbindd")
    os.kill(process_id, signal.SIGSTOP)
    threading.Timer(PAUSE_SECONDS, os.kill, (process_id, signal.SIGCONT)).start()


def check_name(cluster, domain):
    domain.run_tool("user", "create", "dana", DOMAIN_PASSWORD)
    session = Session(Connection(cluster.get_office_status(0)["smb_port"]), "dana@firm.test", DOMAIN_PASSWORD)
    session.list_directory("")
    if not IS_CONTROL:
        pause_winbind(cluster)
    session.write_file("first.txt", b"contents")
    session.connection.disconnect()
    time.sleep(PAUSE_SECONDS + 10)
    domain.run_smbclient("dana", "put /etc/passwd later.txt")
    cluster.wait_committed()
    print(cluster.run_in_office(0, "activity").stdout, end="")
    print("user block:", format_result(cluster.run_in_office(0, "user", "block", "dana", check=False)))
    return cluster.query_office(0, "activity", "later.txt")["changes"][0]["user"]["name"] != "dana"


run_domain_scenario(check_name)
