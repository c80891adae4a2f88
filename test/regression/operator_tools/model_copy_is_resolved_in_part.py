"""Resolving one file of the copy of a shared model must give the model one side whole, and remove the whole copy.

Trigger: an office loses the lease on models that it has changed, and another office changes them too. --control has no cut.
"""

import os
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program

PROFILE = '[[sets]]\nprimary = ".rvt"\nmembers = [".notes"]\nlogs = [".slog"]\n'
BASE = {"Tower.rvt": b"base", "Tower.dwg": b"base", "Tower_backup/Tower.slog": b"base", "Tower_backup/old/1.rws": b"base"}
BASE |= {f"Tower_backup/{index}.dat": b"base" for index in range(70)}  # with their copies, more changes than an ordinary commit holds
ALICE = {"Tower.rvt": b"alice", "Tower_backup/0.dat": b"alice", "Tower_backup/alice.rws": b"alice"}
BOB = {"Tower.rvt": b"bob", "Tower.notes": b"bob", "Tower_backup/1.dat": b"bob", "Tower_backup/bob.rws": b"bob"}
# The side to keep, and the original that the command names, by directory.
CASES = {"primary": ("copy", "Tower.rvt"), "child": ("copy", "Tower_backup/0.dat"), "original": ("original", "Tower_backup/0.dat")}


def write_files(root, files):
    for name, data in files.items():
        os.makedirs(os.path.dirname(path := os.path.join(root, name)), exist_ok=True)
        write_file(path, data)


def read_files(root):
    return {os.path.relpath(os.path.join(parent, name), root): read_file(os.path.join(parent, name)) for parent, _, names in os.walk(root) for name in names}


def check_resolutions(cluster):
    os.umask(0)
    (profile_path := cluster.work_directory / "models.toml").write_text(PROFILE)
    cluster.run_in_office(0, "profiles", "add", profile_path)
    time.sleep(3)  # each filer loads the profile within 2 s
    alice, bob = Program(ALICE_UID), Program(BOB_UID)
    for directory in (*CASES, "moved"):
        alice.call(write_files, cluster.get_path(0, directory), BASE)
    cluster.wait_committed()
    if not IS_CONTROL:
        cluster.cut_link(0)
    for directory in (*CASES, "moved"):
        alice.call(write_files, cluster.get_path(0, directory), ALICE)
    if IS_CONTROL:
        cluster.wait_committed()
        return [f"{directory} differs" for directory in CASES if read_files(cluster.get_path(0, directory)) != BASE | ALICE]
    cluster.wait_for_regrant()
    for directory in (*CASES, "moved"):
        bob.call(write_files, cluster.get_path(1, directory), BOB)
    for suffix in (".rvt", ".notes", "_backup"):
        bob.call(os.rename, cluster.get_path(1, f"moved/Tower{suffix}"), cluster.get_path(1, f"moved/Hall{suffix}"))
    cluster.heal_link(0)
    cluster.wait_for_status(0, "connected", True)
    cluster.wait_committed()
    expected = read_files(cluster.get_path(1, "moved"))
    result = cluster.run_in_office(1, "conflicts", "resolve", "moved/Hall_backup/0.dat", "--keep", "copy", check=False)
    is_refused = "has been moved" in result.stderr and read_files(cluster.get_path(1, "moved")) == expected
    findings = [f"a copy has been kept in place of a renamed model: {result.stderr}"] * (not is_refused)
    for directory, (side, name) in CASES.items():
        require_condition(cluster.list_conflicts(directory), f"{directory} has no conflict")
        result = cluster.run_in_office(1, "conflicts", "resolve", f"{directory}/{name}", "--keep", side, check=False)
        cluster.wait_committed()
        root = cluster.get_path(1, directory)
        difference = read_files(root).items() ^ (BASE | (ALICE if side == "copy" else BOB)).items()
        if result.returncode or difference or any("(conflict" in entry for entry in os.listdir(root)):
            findings.append(f"{directory} has {os.listdir(root)}, and differs from the {side} in {sorted(difference)[:8]}: {result.stderr}")
    return findings


run_scenario(check_resolutions, "--lease-term", "10s", "--shards", "4")
