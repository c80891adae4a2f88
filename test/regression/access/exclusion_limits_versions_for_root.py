"""In an excluded office, root gets no version of a file that is in the share by a former path, and no version that existed only there.

The versions from after a move out of the share stay readable, and a file that was open stays usable. With --control the share admits both offices.
"""

import os

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import format_snapshot, mark_time
from harness.guards import add_share, read_as, run_and_print
from harness.processes import ALICE_UID, BOB_UID, Program
from harness.reverts import run_and_commit


def check_versions(cluster):
    def download_version(*arguments):
        return run_and_print(cluster, 1, "download", *arguments).stdout.encode()

    run_and_commit(cluster, ALICE_UID, "mkdir -p hr/survey public/bid; for name in public/memo public/bid/offer hr/survey/answers; do echo secret > $name.txt; done")
    run_and_commit(cluster, ALICE_UID, "echo summary > hr/survey/summary.txt")
    editor = Program(BOB_UID)
    descriptor = editor.call(os.open, cluster.get_path(1, "hr/open.txt"), os.O_RDWR | os.O_CREAT, 0o666)
    snapshot = format_snapshot(mark_time())
    add_share(cluster, "hr", "HR", "--offices", "office0,office1" if IS_CONTROL else "office0")
    run_and_commit(cluster, ALICE_UID, "rm hr/survey/answers.txt; mv public/memo.txt public/bid hr/")
    run_and_commit(cluster, ALICE_UID, "mv hr/survey public/")
    run_and_commit(cluster, ALICE_UID, "echo revised > public/survey/summary.txt")
    run_and_print(cluster, 1, "restore", "/public/bid/offer.txt", "--version", "1")
    contents = {
        "a file that was moved in": download_version("/public/memo.txt"),
        "the snapshot of that file": read_as(cluster, 1, 0, f"public/.snapshots/{snapshot}/memo.txt"),
        "a restored file of a directory that was moved in": read_as(cluster, 1, 0, "public/bid/offer.txt"),
        "a file that was deleted in the share": download_version("/public/survey/answers.txt"),
    }
    violations = [f"root reads {content!r} from {source}" for source, content in contents.items() if (content == b"secret\n") != IS_CONTROL]
    if (content := download_version("/public/survey/summary.txt", "--version", "1")) != b"summary\n":
        violations.append(f"the version that was moved out of the share is {content!r}, expected b'summary\\n'")
    for function, *arguments in ((os.write, b"saved\n"), (os.fchmod, 0o664), (os.fsync,), (os.close,)):
        if isinstance(result := capture_error(editor.call, function, descriptor, *arguments), str):
            violations.append(f"{function.__name__} of the open file fails with {result}")
    cluster.wait_committed()
    if (content := read_as(cluster, 0, ALICE_UID, "hr/open.txt")) != b"saved\n":
        violations.append(f"hr/open.txt has {content!r}, expected b'saved\\n'")
    return violations


run_scenario(check_versions)
