"""A restore or a resolution must leave all members of a model in one state: Tower.rvt and the files in Tower_backup, or the files of a shared stem.

Trigger: the model changes after the restored time. --control leaves it unchanged.
"""

import datetime
import os
import re
import shutil
import time

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import run_scenario
from harness.files import edit_file, read_file, write_file
from harness.processes import ALICE_UID, BOB_UID, Program

PROFILE = '[[sets]]\nprimary = ".rvt"\nlogs = [".slog"]\n[[sets]]\nprimary = ".job"\nmembers = [".pts", ".trace"]\nlogs = [".trace"]\n'
MODEL, OWNERS = "Tower.rvt", "Tower_backup/eperms.dat"
FIRST = (MODEL, OWNERS, "Tower_backup/Tower.slog", "Tower_backup/1.rws", "site.job", "site.trace")
LATER = (MODEL, OWNERS, "Tower_backup/Tower.slog", "Tower_backup/2.rws", "site.job", "site.pts", "site.trace")


def read_files(cluster, directory):
    root = cluster.get_path(0, directory)
    return {os.path.relpath(os.path.join(parent, name), root): read_file(os.path.join(parent, name)) for parent, _, names in os.walk(root) for name in names}


def create_models(cluster, directories):
    """Returns a time at which each directory had FIRST. Another office then saves LATER, each file in a commit of its own."""
    for directory in directories:
        os.makedirs(cluster.get_path(0, f"{directory}/Tower_backup"))
        for name in FIRST:
            write_file(cluster.get_path(0, f"{directory}/{name}"), b"first")
    cluster.wait_committed()
    restored_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1)
    for name in () if IS_CONTROL else LATER:
        for directory in directories:
            write_file(cluster.get_path(1, f"{directory}/{name}"), b"later")
        cluster.wait_committed()
    return restored_time


def check_restore(cluster, directory, path, arguments, restored_prefixes, expected_error=None):
    """Expects that the files with restored_prefixes get their first state, and the others stay."""
    expected = {name: data for name, data in read_files(cluster, directory).items() if not name.startswith(restored_prefixes)}
    expected |= {name: b"first" for name in FIRST if name.startswith(restored_prefixes)}
    result = cluster.run_in_office(0, "restore", f"{directory}/{path}", *arguments, check=False)
    cluster.wait_committed()
    files, output = read_files(cluster, directory), result.stdout + result.stderr
    findings = [f"{directory}: {files} after the restore of {path!r}, expected {expected}"] * (files != expected)
    is_expected = result.returncode == 0 if expected_error is None else result.returncode != 0 and re.search(expected_error, output)
    return findings + [f"{directory}: the restore has exited with {result.returncode}: {output}"] * (not is_expected and not IS_CONTROL)


def check_restores(cluster):
    at_time = ("--at", create_models(cluster, ("primary", "version", "sibling", "tree", "deleted", "renamed", "child", "directory", "busy")))
    shutil.rmtree(cluster.get_path(0, "deleted/Tower_backup"))
    findings = check_restore(cluster, "primary", MODEL, at_time, ("Tower",))
    findings += check_restore(cluster, "sibling", "site.job", at_time, ("site",))
    findings += check_restore(cluster, "tree", "", at_time, ("",))
    findings += check_restore(cluster, "deleted", MODEL, at_time, ("Tower",))
    findings += check_restore(cluster, "child", OWNERS, at_time, (), r'leasefs restore "/child/Tower.rvt" --at')
    findings += check_restore(cluster, "directory", "Tower_backup", at_time, (), r'leasefs restore "/directory/Tower.rvt" --at')
    findings += check_restore(cluster, "version", MODEL, ("--version", "1"), ("Tower",))
    for suffix in (".rvt", "_backup"):
        os.rename(cluster.get_path(0, f"renamed/Tower{suffix}"), cluster.get_path(0, f"renamed/Hall{suffix}"))
    cluster.wait_committed()
    cluster.run_in_office(0, "restore", "renamed/Hall.rvt", *at_time)
    files = {name: data for name, data in read_files(cluster, "renamed").items() if name.startswith("Hall")}
    expected = {name.replace("Tower", "Hall", 1): b"first" for name in FIRST if name.startswith("Tower")}
    findings += [f"renamed: {files}, expected {expected}"] * (files != expected)
    Program(BOB_UID).call(os.open, cluster.get_path(1, f"busy/{OWNERS}"), os.O_RDWR)
    return findings + check_restore(cluster, "busy", "", at_time, ("site",), "in use")


def check_resolution(cluster):
    """Alice saves over a version of the model that she has not read, which leaves a copy of that one member."""
    create_models(cluster, ("resolved",))
    alice, path = Program(ALICE_UID), f"resolved/{MODEL}"
    buffer = alice.call(read_file, cluster.get_path(0, path))
    Program(BOB_UID).call(edit_file, cluster.get_path(1, path), b" bob")
    cluster.wait_committed()
    alice.call(write_file, cluster.get_path(0, path), buffer + b" alice")
    cluster.wait_committed()
    expected = read_files(cluster, "resolved")
    require_condition(sum("(conflict" in name for name in expected) == 1, f"expected one copy among {list(expected)}")
    result = cluster.run_in_office(0, "conflicts", "resolve", path, "--keep", "original" if IS_CONTROL else "copy", check=False)
    if not IS_CONTROL and (read_files(cluster, "resolved") != expected or 'leasefs restore "/resolved/Tower.rvt"' not in result.stderr):
        return [f"the copy of one member has been kept, or refused without the command that helps: {result.stderr}"]
    return []


def check_models(cluster):
    os.umask(0)
    (profile_path := cluster.work_directory / "models.toml").write_text(PROFILE)
    cluster.run_in_office(0, "profiles", "add", profile_path)
    time.sleep(3)  # each filer loads the profile within 2 s
    return check_restores(cluster) + check_resolution(cluster)


run_scenario(check_models)
