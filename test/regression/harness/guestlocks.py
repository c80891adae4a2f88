"""Byte-range locks of Linux's SMB client beside those of a program on the filer."""

import fcntl
import os
import re

from harness.checks import IS_CONTROL, require_condition
from harness.cluster import Cluster
from harness.files import write_file
from harness.processes import Program, call_as, run_process, try_call_as
from harness.smbguest import Guest, start_guest

LOCAL_LOCKS = {"exclusive": (os.O_RDWR, fcntl.LOCK_EX), "shared": (os.O_RDONLY, fcntl.LOCK_SH)}
# 6 is F_SETLK, and the structure asks for F_WRLCK on the first 8 bytes.
LOCK_PROGRAM = ('$| = 1; open(F, "+<", shift) or die $!; sleep shift; $lock = pack("ssx4qqq", 1, 0, 0, 8, 0);'
                ' print fcntl(F, 6, $lock) ? "granted" : "refused"; sleep 30')


def lock_range(path, flags, operation):
    fcntl.lockf(os.open(path, flags), operation | fcntl.LOCK_NB, 8)
    return "granted"


def lock_in_guest(guest, name, delay_seconds):
    """Takes an exclusive lock for 30 s, delay_seconds after the open, and returns "granted" or "refused"."""
    result = guest.run_script(f"/usr/bin/perl -e '{LOCK_PROGRAM}' /share/{name} {delay_seconds} > /tmp/{name} 2>&1 < /dev/null &"
                              f" until [ -s /tmp/{name} ]; do sleep 0.1; done; cat /tmp/{name}")
    require_condition(result in ("granted", "refused"), f"the guest's program has printed {result!r}")
    return result


def install_perl(cluster: Cluster, guest: Guest) -> None:
    """Copies the program through the share, which the guest has mounted at /share."""
    libraries = re.findall(r"(/\S+) \(", run_process(["ldd", "/usr/bin/perl"]).stdout)
    run_process(["tar", "--create", "--dereference", "--file", cluster.get_path(0, "perl.tar"), "/usr/bin/perl", *libraries])
    guest.run_script("tar xf /share/perl.tar -C /")


def check_lock_orders(cluster, orders):
    """Returns the violations. orders has pairs of the first holder, "smb" or "local", and the delay_seconds of the client's lock."""
    holder, violations = Program(0), []
    with start_guest() as guest:
        guest.mount_share("/share", cluster, 0, "alice", ",nolease" if IS_CONTROL else "")
        install_perl(cluster, guest)
        for kind, arguments in LOCAL_LOCKS.items():
            for first_holder, delay_seconds in orders:
                name = f"{first_holder}-{kind}.dat"
                call_as(0, write_file, path := cluster.get_path(0, name), b"record 1\n")
                if first_holder == "smb":
                    results = [lock_in_guest(guest, name, delay_seconds), try_call_as(0, lock_range, path, *arguments)]
                else:
                    results = [holder.call(lock_range, path, *arguments), lock_in_guest(guest, name, delay_seconds)]
                require_condition(results[0] == "granted", f"the first lock of {name} is refused")
                if results[1] == "granted":
                    violations.append(f"the SMB client's exclusive lock and a local {kind} lock are both granted; the first holder is {first_holder}")
    return violations
