"""The ACL that alice's journal has taken from its database makes the database unusable for bob, who may write it.

He may not delete the journal, or was admitted after its creation. With --control alice leaves no journal.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import format_result, run_shell
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL, ACCESS_READ_WRITE, EVERYONE_SID

ALICE_UID, BOB_UID, ACCESS_MODIFY = 61001, 61002, 0x1301BF
PRIVATE_ACL = [(0, 0, ACCESS_ALL, ALICE_SID)]
UNDELETABLE_ACL = [*PRIVATE_ACL, (0, 0, ACCESS_READ_WRITE, EVERYONE_SID)]
# The database's ACL before and after alice's transaction.
CASES = {"undeletable.db": (UNDELETABLE_ACL, UNDELETABLE_ACL), "opened.db": (PRIVATE_ACL, [(0, 0, ACCESS_ALL, EVERYONE_SID)])}


def check_databases(cluster):
    alice, directory, violations = cluster.connect_user(0, "alice"), cluster.get_path(0, "site"), []
    alice.make_directory("site")
    alice.set_dacl("site", [(0, 3, ACCESS_MODIFY, EVERYONE_SID)])
    for name, (first_acl, second_acl) in CASES.items():
        alice.write_file(f"site/{name}", b"")
        alice.set_dacl(f"site/{name}", first_acl)
        run_shell(f"sqlite3 {name} 'pragma journal_mode={'delete' if IS_CONTROL else 'persist'}; create table pay(note)'", directory, ALICE_UID)
        alice.set_dacl(f"site/{name}", second_acl)
        for statement in ("insert into pay values(1)", "select count(*) from pay"):
            if (result := run_shell(f"sqlite3 {name} '{statement}'", directory, BOB_UID, check=False)).returncode:
                violations.append(f"{name}: bob's {statement!r}: {format_result(result)}")
    return violations


run_scenario(check_databases, "--smb")
