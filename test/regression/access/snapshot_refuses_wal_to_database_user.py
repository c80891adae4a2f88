"""Bob may read a database and its -wal file, but the snapshot of the -wal file is refused to him.

The directory's ACL names his group, and the database's ACL names the two users. With --control both ACLs name the users.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time
from harness.processes import format_result, run_shell
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL

ALICE_UID, BOB_UID, SMB_GID = 61001, 61002, 61000
QUERY = "sqlite3 -readonly pay.db 'select count(*) from pay'"


def check_snapshot(cluster):
    alice, directory, violations = cluster.connect_user(0, "alice"), cluster.get_path(0, "site"), []
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, sid) for sid in ((ALICE_SID, BOB_SID) if IS_CONTROL else (f"S-1-22-2-{SMB_GID}",))])
    alice.write_file("site/pay.db", b"")
    alice.set_dacl("site/pay.db", [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
    # no_ckpt_on_close stands for a connection that is still open.
    statements = "pragma journal_mode=wal; create table pay(note); insert into pay values(1)"
    run_shell(f"sqlite3 pay.db '.dbconfig no_ckpt_on_close on' '{statements}'", directory, ALICE_UID, [SMB_GID])
    cluster.wait_committed()
    instant = mark_time()
    require_condition(run_shell(QUERY, directory, BOB_UID, [SMB_GID]).stdout == "1\n", "bob cannot query the present database")
    for name in ("pay.db", "pay.db-wal"):
        if (result := run_shell(f"wc -c .snapshots/{format_snapshot(instant)}/{name}", directory, BOB_UID, [SMB_GID], check=False)).returncode:
            violations.append(f"bob's read of the snapshot: {format_result(result)}")
    return violations


run_scenario(check_snapshot, "--smb")
