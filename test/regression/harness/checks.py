"""Preconditions, waits, and the verdict of a script."""

import errno
import os
import re
import signal
import sys
import time
import traceback

from harness.smb2client import SMBError

EXIT_CORRECT, EXIT_BUG, EXIT_SETUP_FAILED = 0, 1, 2
IS_CONTROL = "--control" in sys.argv


class SetupError(RuntimeError):
    """A step that prepares the scenario has failed."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(condition, timeout_seconds, interval_seconds=0.1):
    """Returns whether condition became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def abbreviate_text(text):
    """Returns text quoted, with its length, and with each long run of one character as in "a{100}"."""
    quoted = repr(re.sub(r"(?s)(.)\1{15,}", lambda run: f"{run[1]}{{{len(run[0])}}}", text))
    return f"{quoted if len(quoted) <= 400 else quoted[:200] + '...' + quoted[-200:]} ({len(text)} characters)"


def get_errno_name(error):
    return errno.errorcode.get(error.errno, str(error))


def capture_status(function, *arguments, **options):
    """Returns the result of function, or the name of the SMB status with which it fails."""
    try:
        return function(*arguments, **options)
    except SMBError as error:
        return error.name


def capture_error(function, *arguments, **options):
    """Returns the result of function, or the name of its errno or SMB status."""
    try:
        return capture_status(function, *arguments, **options)
    except OSError as error:
        return get_errno_name(error)


def capture_errno(function, *arguments):
    """Returns the errno name that function raises, or None."""
    try:
        function(*arguments)
    except OSError as error:
        return get_errno_name(error)
    return None


def run_script(check):
    """Calls check, which returns whether the bug shows or a list of violations, and exits with the verdict."""
    os.umask(0o022)
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_SETUP_FAILED))
    try:
        result = check()
    except Exception:
        traceback.print_exc()
        status = EXIT_SETUP_FAILED
    else:
        for violation in result if isinstance(result, list) else ():
            print("VIOLATION:", violation)
        status = EXIT_BUG if result else EXIT_CORRECT
    print("RESULT:", {EXIT_CORRECT: "correct", EXIT_BUG: "the bug shows", EXIT_SETUP_FAILED: "the set-up failed"}[status])
    os._exit(status)  # A thread can still be blocked in a call.
