"""A new sqlite3 process on a Linux workstation must not read an old version while another process there has an older connection.

With --control there is no older connection.
"""

import os
import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.databases import UPDATE_ALL_ROWS, close_database, create_database, execute_statement, open_database
from harness.guestdatabase import DATABASE_PATH, QUERY, SQLITE_COMMAND, execute_in_session, install_sqlite
from harness.processes import Program, call_as, run_shell
from harness.smbguest import start_guest


def check_new_process(cluster):
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    call_as(0, create_database, path := cluster.get_path(0, DATABASE_PATH))
    os.chmod(path, 0o666)
    writer = Program(0)
    writer.call(open_database, path)  # Keeps the lease in office0, so the workstation connects read-only.
    writer.call(execute_statement, UPDATE_ALL_ROWS)
    cluster.wait_committed()
    with start_guest() as guest:
        guest.mount_share("/share", cluster, 1, "alice")
        install_sqlite(cluster, guest)
        if not IS_CONTROL:
            guest.run_script(f"mkfifo /input; (sleep 999 > /input 2> /dev/null &); ({SQLITE_COMMAND} < /input >> /output 2>&1 &); sleep 1")
            print("older connection:", execute_in_session(guest, QUERY))
        writer.call(execute_statement, UPDATE_ALL_ROWS)
        rows = writer.call(execute_statement, QUERY)
        writer.call(close_database)
        cluster.wait_committed()
        time.sleep(3)  # Exceeds the client's attribute cache timeout of 1 s.
        status, output = guest.try_script(f"{SQLITE_COMMAND} '{QUERY}'")
    print(f"revisions in office0: {rows}; new process: exit status {status}, output {output!r}")
    return output != "2"


run_scenario(check_new_process, "--smb")
