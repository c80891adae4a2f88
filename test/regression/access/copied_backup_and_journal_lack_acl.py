"""Vim's copied backup and undo file, and SQLite's journal, expose a document that an ACL restricts to alice.

Both programs give those files the document's mode, which is 0666. With --control the mode restricts the documents instead.
"""

import time

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.smb2client import ACCESS_ALL

ALICE_UID = 61001
EDIT_SCRIPT = """
vim -es -u NONE -i NONE --cmd 'set backup backupcopy=yes backupskip= undofile' -c 's/fees/rates/' -c wq fees.txt
sqlite3 pay.db "pragma journal_mode=persist; update pay set note = 'changed'"
"""


def check_exposure(cluster):
    alice, bob, directory = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob"), cluster.get_path(0, "site")
    alice.make_directory("site")
    alice.write_file("site/fees.txt", b"secret fees\n")
    alice.write_file("site/pay.db", b"")
    run_shell("""sqlite3 pay.db "create table pay(note); insert into pay values('secret salary')" """, directory, ALICE_UID)
    for name in ("fees.txt", "pay.db"):
        if IS_CONTROL:
            run_shell(f"chmod 600 {name}", directory, ALICE_UID)
        else:
            alice.set_dacl(f"site/{name}", [(0, 0, ACCESS_ALL, f"S-1-22-1-{ALICE_UID}")])
        cluster.wait_committed()
        time.sleep(0.5)
        require_condition(capture_error(bob.read_file, f"site/{name}") == "ACCESS_DENIED", f"bob is not denied {name}")
    run_shell(EDIT_SCRIPT, directory, ALICE_UID)
    time.sleep(4)
    cluster.wait_committed()
    results = {name: capture_error(bob.read_file, f"site/{name}") for name in bob.list_directory("site")}
    return [f"bob reads the restricted text in {name}" for name, result in results.items() if isinstance(result, bytes) and b"secret" in result]


run_scenario(check_exposure, "--smb")
