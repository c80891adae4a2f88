"""The link drops while LibreOffice Calc has a spreadsheet open, within the term and beyond it, in three file formats.

Expected: every save succeeds, the other office gets the file read-only until the lease has expired, and no cell is lost.
"""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

from harness.checks import SetupError, wait_until
from harness.cluster import Cluster, run_scenario

CALC_PATH = Path(__file__).resolve().parents[2] / "smb/testdata/calc.py"
FILTERS = {"xlsx": "Calc MS Excel 2007 XML", "ods": "calc8", "xls": "MS Excel 97"}


class Calc:
    def __init__(self, profile_directory: Path) -> None:
        # Debian installs the UNO module for its own Python only.
        self.process = subprocess.Popen(["/usr/bin/python3", CALC_PATH, profile_directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def run_command(self, *command: str) -> str:
        print(json.dumps(command), file=self.process.stdin, flush=True)
        if not (reply := self.process.stdout.readline()):
            raise SetupError(f"LibreOffice failed in {command}")
        return reply.strip()

    def save_cell(self, cell: str, text: str) -> None:
        self.run_command("set", cell, text)
        self.run_command("save")

    def open_writable(self, path: str) -> bool:
        if (state := self.run_command("open", path)) == "read-only":
            self.run_command("close")
        return state == "writable"

    def read_cells(self, path: str) -> str:
        if self.run_command("open", path) == "failed":
            return "unreadable"
        cells = self.run_command("get", "A1", "B1", "B2", "B3", "C1")
        self.run_command("close")
        return cells

    def close(self) -> None:
        self.process.communicate(timeout=60)


def check_case(cluster: Cluster, alice: Calc, bob: Calc, extension: str, is_beyond_term: bool) -> list[str]:
    directory, name, violations = f"{extension}-{'beyond' if is_beyond_term else 'within'}", f"loads.{extension}", []
    alice_path, bob_path = (cluster.get_path(office, f"{directory}/{name}") for office in (0, 1))
    os.mkdir(cluster.get_path(0, directory))
    alice.run_command("create", alice_path, FILTERS[extension])
    alice.save_cell("A1", "original")
    alice.run_command("close")
    if not alice.open_writable(alice_path):
        return [f"{directory}: Alice's own file is read-only"]
    cluster.wait_committed()
    cluster.cut_link(0)
    alice.save_cell("B1", "within")
    if bob.open_writable(bob_path):
        return [f"{directory}: Bob can edit within the term"]
    if is_beyond_term:
        cluster.wait_for_regrant()
        os.remove(cluster.get_path(1, f"{directory}/.~lock.{name}#"))  # A user would answer LibreOffice's question about this owner file.
        if not wait_until(lambda: bob.open_writable(bob_path), 10):
            return [f"{directory}: Bob cannot edit after the term"]
        bob.save_cell("C1", "bob")
        bob.run_command("close")
    alice.save_cell("B2", "offline")
    cluster.heal_link(0)
    alice.save_cell("B3", "online")
    alice.run_command("close")
    time.sleep(3)  # A branch ends after its last close.
    cluster.wait_committed()
    expected = ["original|within|offline|online|"] + ["original||||bob"] * is_beyond_term  # A copy's name sorts first.
    listings = [sorted(os.listdir(cluster.get_path(office, directory))) for office in (0, 1)]  # Before the reads create owner files.
    for office, (calc, names) in enumerate(zip((alice, bob), listings)):
        actual = [calc.read_cells(cluster.get_path(office, f"{directory}/{name}")) for name in names]
        if actual != expected:
            violations.append(f"{directory}: office{office} has {names} with {actual}, expected {expected}")
    return violations


def check_cases(cluster: Cluster) -> list[str]:
    with contextlib.closing(Calc(cluster.work_directory / "alice")) as alice, contextlib.closing(Calc(cluster.work_directory / "bob")) as bob:
        return [
            violation for extension in FILTERS for is_beyond_term in (False, True)
            for violation in check_case(cluster, alice, bob, extension, is_beyond_term)
        ]


run_scenario(check_cases, "--lease-term", "15s")
