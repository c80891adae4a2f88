"""Bob reads no conflict copy, nor its version after he has deleted it, once the document is private or was deleted while it was.

The document is a file or a *.gdb, and may first be replaced by a save. With --control nothing is private, and Bob must read each copy.
"""

import itertools
import os

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, CAROL_UID, run_shell, switch_user

DOCUMENTS = {"pay.txt": "", "pay.gdb": "/table"}
# Each step commits before the next. $D is the document, $F its file, and $MODE the restriction.
CHANGES = {
    "saved_and_moved": ["echo new > save.tmp; mv save.tmp $F", "mv $D work"],
    "moved_and_deleted": ["mv $D work", "rm -r work"],
    "restricted_and_deleted": ["chmod $MODE $D; rm -r $D"],
    "restricted_and_recreated": ["chmod $MODE $D; rm -r $D", "mkdir -p $(dirname $F); echo public > $F"],
    "replaced_and_restricted": ["cp -r $D new.tmp; rm -r $D; mv new.tmp $D", "chmod $MODE $D"],
    "replaced_and_file_restricted": ["cp -r $D new.tmp; rm -r $D; mv new.tmp $D", "chmod $MODE $F"],
}


def check_copies(cluster):
    violations, copies, mode = [], {}, 755 if IS_CONTROL else 700
    cases = {f"{case}_{document[-3:]}": (case, document) for case, document in itertools.product(CHANGES, DOCUMENTS)}

    def run_as_alice(directory, script):
        document = cases[directory][1]
        run_shell(f"umask 0; D={document}; F={document}{DOCUMENTS[document]}; MODE={mode}; {script}", cluster.get_path(0, directory), ALICE_UID)

    def check_reader(description, result):
        if (result.stdout == "secret\nmore\n") != IS_CONTROL:
            violations.append(f"Bob gets {result.stdout!r} from {description}: {result.stderr}")

    run_shell(f"mkdir -m 777 {' '.join(cases)}", cluster.get_mount(0), ALICE_UID)
    for directory in cases:
        run_as_alice(directory, "mkdir -m $MODE work; mkdir -p $(dirname $F); echo secret > $F")
    cluster.wait_committed()
    for directory, (_, document) in cases.items():
        with switch_user(CAROL_UID):
            descriptor = os.open(path := cluster.get_path(0, f"{directory}/{document}{DOCUMENTS[document]}"), os.O_WRONLY | os.O_APPEND)
        cluster.run_program("end-session", path)
        os.write(descriptor, b"more\n")
        os.close(descriptor)
    cluster.wait_committed()
    for directory, (_, document) in cases.items():
        names = [path.name for path in cluster.get_mount(1).glob(f"{directory}/pay (conflict*")]
        require_condition(len(names) == 1, f"{directory} has the copies {names}, expected 1")
        copies[directory] = f"{directory}/{names[0]}{DOCUMENTS[document]}"
    for index in range(max(map(len, CHANGES.values()))):
        for directory, (case, _) in cases.items():
            for script in CHANGES[case][index:index + 1]:
                run_as_alice(directory, script)
        cluster.wait_committed()
    for path in copies.values():
        check_reader(path, run_shell(f"cat '{path}'", cluster.get_mount(1), BOB_UID, check=False))
        run_shell(f"rm -f '{path}'", cluster.get_mount(1), BOB_UID, check=False)
    cluster.wait_committed()
    for path in copies.values():
        check_reader(f"version 1 of {path}", cluster.run_in_office(1, "download", f"/{path}", "--version", 1, uid=BOB_UID, check=False))
    return violations


run_scenario(check_copies, "--shards", "4")
