"""bob cannot open a database to which he has full control, because alice's -wal or -journal has an empty ACL.

The directory's ACL names their group, and the database's ACL names the two users. With --control both ACLs name the users.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import format_result, run_shell
from harness.smb import ALICE_SID, BOB_SID
from harness.smb2client import ACCESS_ALL

ALICE_UID, BOB_UID, SMB_GID = 61001, 61002, 61000


def check_databases(cluster):
    alice, directory, violations = cluster.connect_user(0, "alice"), cluster.get_path(0, "site"), []
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_ALL, sid) for sid in ((ALICE_SID, BOB_SID) if IS_CONTROL else (f"S-1-22-2-{SMB_GID}",))])
    for mode, suffix in (("wal", "-wal"), ("persist", "-journal")):
        alice.write_file(f"site/{mode}.db", b"")
        alice.set_dacl(f"site/{mode}.db", [(0, 0, ACCESS_ALL, sid) for sid in (ALICE_SID, BOB_SID)])
        # persist_wal stands for a connection that is still open.
        run_shell(f"sqlite3 {mode}.db '.filectrl persist_wal 1' 'pragma journal_mode={mode}; create table pay(note)'", directory, ALICE_UID, [SMB_GID])
        result = run_shell(f"sqlite3 {mode}.db 'select count(*) from pay'", directory, BOB_UID, [SMB_GID], check=False)
        if result.returncode:
            violations.append(f"{mode}: bob's query: {format_result(result)}; ACL of {suffix}: {alice.get_dacl(f'site/{mode}.db{suffix}')}")
    return violations


run_scenario(check_databases, "--smb")
