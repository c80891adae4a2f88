"""A document that is moved into a private directory and deleted there keeps that directory's restriction, also if a new file takes its name.

Its owner still reads the earlier version, and Bob the new file. With --control the directory is public.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import ALICE_UID, BOB_UID, run_shell


def check_history(cluster):
    run_shell("echo first > plan.txt", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    run_shell(f"mkdir -m {755 if IS_CONTROL else 700} work; mv plan.txt work; echo second > plan.txt; rm -r work", cluster.get_mount(0), ALICE_UID)
    cluster.wait_committed()
    results = [cluster.run_in_office(1, "download", "/plan.txt", *arguments, uid=uid, check=False).stdout
               for uid, arguments in ((ALICE_UID, ["--version", 1]), (BOB_UID, ["--version", 1]), (BOB_UID, []))]
    expected = ["first\n", "first\n" if IS_CONTROL else "", "second\n"]
    return [] if results == expected else [f"Alice's version 1, Bob's version 1 and Bob's head are {results}, expected {expected}"]


run_scenario(check_history)
