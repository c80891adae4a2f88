"""Bob is excluded from a document by its ACL. He restores its backup under the directory's former name, and reads it there.

With --control the directory keeps its name.
"""

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import mark_time
from harness.processes import format_result, run_shell
from harness.smb import ALICE_SID
from harness.smb2client import ACCESS_ALL

BOB_UID, SMB_GID, SECRET = 61002, 61000, "salaries"
NAMES = ("payroll~",)


def check_restore(cluster):
    def read_as_bob(path):
        return run_shell(f"cat '{path}'", cluster.get_mount(0), BOB_UID, [SMB_GID], check=False).stdout

    alice, violations = cluster.connect_user(0, "alice"), []
    alice.make_directory("site")
    alice.write_file("site/payroll", b"")
    for name in NAMES:
        alice.write_file(f"site/{name}", SECRET.encode())
    cluster.wait_committed()
    alice.set_dacl("site/payroll", [(0, 0, ACCESS_ALL, ALICE_SID)])
    cluster.wait_committed()
    instant = mark_time().strftime("%Y-%m-%dT%H:%M:%SZ")
    require_condition(not any(read_as_bob(f"site/{name}") for name in NAMES), "bob can read a present file")
    if not IS_CONTROL:
        run_shell("mv site renamed", cluster.get_mount(0), BOB_UID, [SMB_GID])
        cluster.wait_committed()
    for name in NAMES:
        print(format_result(cluster.run_in_office(0, "restore", f"/site/{name}", "--at", instant, uid=BOB_UID, groups=[SMB_GID], check=False)))
        if SECRET in read_as_bob(f"site/{name}"):
            violations.append(f"bob has read the restored site/{name}")
    return violations


run_scenario(check_restore, "--smb")
