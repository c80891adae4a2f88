#!/usr/bin/env python3
"""Runs the regression scripts against one build of leasefs, and prints one verdict for each. Needs root.

A script exits with 0 if the system behaves correctly, 1 if its bug shows, and 2 if its set-up fails.
Only the scripts in expected_failures.txt may exit with 1. A failed set-up or a timeout is always a failure.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.admission import CORE_COUNT, Admission
from harness.checks import EXIT_BUG, EXIT_CORRECT, EXIT_SETUP_FAILED

SUITE_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SUITE_DIRECTORY.parent.parent
LOAD_DIRECTORY = "load/"
TIMEOUT_SECONDS = 420
CLEANUP_TIMEOUT_SECONDS = 90
SCRIPT_LINE_COUNT, NODE_LINE_COUNT, MAX_LINE_LENGTH = 200, 15, 1000
PASSED, KNOWN_BUG, KNOWN_BUG_ABSENT = "ok", "known bug", "known bug absent"


def list_scripts() -> list[str]:
    """Returns the names of all scripts, in the form SUBJECT/STEM."""
    paths = sorted(SUITE_DIRECTORY.glob("*/*.py"))
    return [f"{path.parent.name}/{path.stem}" for path in paths if path.parent.name != "harness"]


def select_scripts(names: list[str], patterns: list[str]) -> list[str]:
    """The scripts in LOAD_DIRECTORY need an otherwise idle machine, so only a pattern with that prefix selects them."""
    return [
        name for name in names
        if any(pattern in name and (pattern.startswith(LOAD_DIRECTORY) or not name.startswith(LOAD_DIRECTORY)) for pattern in patterns or [""])
    ]


def read_expected_failures() -> set[str]:
    lines = (SUITE_DIRECTORY / "expected_failures.txt").read_text().splitlines()
    return {name for line in lines if (name := line.partition("#")[0].strip())}


def run_script(name: str, arguments: list[str], log_path: Path) -> int | None:
    """Returns the exit status of the script, or None after a timeout."""
    environment = os.environ | {"PYTHONPATH": str(SUITE_DIRECTORY), "LOG_DIRECTORY": str(log_path.with_suffix(""))}
    command = [sys.executable, "-B", str(SUITE_DIRECTORY / f"{name}.py"), *arguments]
    with log_path.open("w") as log:
        process = subprocess.Popen(command, cwd="/", env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    try:
        status = process.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)  # Lets the script stop its cluster.
        try:
            process.wait(CLEANUP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
        return None
    # Python itself exits with 1 after an error at import.
    return status if "\nRESULT: " in "\n" + log_path.read_text(errors="replace") else EXIT_SETUP_FAILED


def get_verdict(status: int | None, is_expected_failure: bool) -> str:
    if status == EXIT_CORRECT:
        return KNOWN_BUG_ABSENT if is_expected_failure else PASSED
    if status == EXIT_BUG:
        return KNOWN_BUG if is_expected_failure else "FAIL"
    return "FAIL: timeout" if status is None else "FAIL: set-up"


def format_tail(title: str, lines: list[str], max_line_count: int) -> list[str]:
    tail = [f"    {line[:MAX_LINE_LENGTH]}" for line in lines[-max_line_count:]]
    return [f"  {title}, last {len(tail)} of {len(lines)} lines:", *tail] if lines else []


def describe_failure(log_path: Path) -> list[str]:
    """Returns the script's output and each node's warnings and errors. Continuous integration keeps no other record."""
    report = format_tail("Output", log_path.read_text(errors="replace").splitlines(), SCRIPT_LINE_COUNT)
    for path in sorted(log_path.with_suffix("").glob("*.log")):
        lines = [line for line in path.read_text(errors="replace").splitlines() if not re.search(r"[ =](INFO|DEBUG) ", line)]
        report += format_tail(f"Warnings and errors of {path.stem}", lines, NODE_LINE_COUNT)
    return [*report, f"  Load average: {os.getloadavg()[0]:.0f}"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="parts of script names, such as access/ or rotated_file; default: all but load/")
    parser.add_argument("--binary", type=Path, help="the leasefs program; default: a build of this checkout")
    parser.add_argument("--control", action="store_true", help="leave out each trigger; every script must then pass")
    parser.add_argument("--jobs", type=int, default=3 * CORE_COUNT, help="the most scripts at once; fewer run while the processors are busy")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    all_names, expected_failures = list_scripts(), read_expected_failures()
    names = select_scripts(all_names, options.patterns)
    if unknown_names := expected_failures.difference(all_names):
        sys.exit(f"expected_failures.txt names scripts that do not exist: {sorted(unknown_names)}")
    if not names:
        sys.exit(f"no script matches {options.patterns}")
    if os.geteuid() != 0:
        sys.exit("The regression scripts need root, because they act as several users.")
    log_directory = Path(tempfile.mkdtemp(prefix="leasefs-regression-"))
    binary = options.binary or log_directory / "leasefs"
    if not options.binary:
        subprocess.run(["go", "build", "-o", binary, "./cmd/leasefs"], cwd=PROJECT_DIRECTORY, check=True)
    os.environ["LEASEFS"] = str(binary.resolve())
    os.environ.setdefault("SMB_GUEST", str(PROJECT_DIRECTORY / ".tools" / "smb-guest"))
    os.environ["PATH"] += f"{os.pathsep}{PROJECT_DIRECTORY / '.tools' / 'bin'}"
    admission = Admission()
    failure_reports: list[str] = []

    def report_script(name: str) -> str:
        with admission.admit_script():
            log_path, start = log_directory / f"{name.replace('/', '-')}.log", time.monotonic()
            status = run_script(name, ["--control"] if options.control else [], log_path)
        verdict = get_verdict(status, name in expected_failures and not options.control)
        line = f"{verdict:16} {name} ({time.monotonic() - start:.0f} s)"
        print(line + "\n", end="", flush=True)
        if verdict.startswith("FAIL"):
            failure_reports.append("\n".join([line, *describe_failure(log_path), line]))
        return verdict

    names.sort(key=lambda name: zlib.crc32(name.encode()))  # Scripts with similar names have similar loads.
    with ThreadPoolExecutor(options.jobs) as executor:
        verdicts = list(executor.map(report_script, names))
    failure_count = len(failure_reports)
    if failure_count:  # The reports come last, because continuous integration may keep only the end of the output.
        print(*failure_reports, f"The logs are in {log_directory}", sep="\n")
    else:
        shutil.rmtree(log_directory)
    print(f"Known bugs: {verdicts.count(KNOWN_BUG)} showed, {verdicts.count(KNOWN_BUG_ABSENT)} did not")
    print(f"{verdicts.count(PASSED)} passed, {failure_count} failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
