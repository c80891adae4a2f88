"""Linux's SMB client may grant a byte-range lock beside an fcntl lock on the filer just after an open, as with any Samba server.

The lock on the filer must keep binding other programs, and its holder's bytes must stay. A mount with nolease must refuse the lock.
"""

import fcntl
import os

from harness.cluster import run_scenario
from harness.files import read_file, write_at_offset, write_file
from harness.guestlocks import LOCAL_LOCKS, install_perl, lock_in_guest, lock_range
from harness.processes import Program, call_as, try_call_as
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest


def check_locks(cluster):
    violations = []
    for options, allowed_results in (("", ("granted", "refused")), (",nolease,cache=none", ("refused",))):
        with start_guest() as guest:
            guest.mount_share("/share", cluster, 0, "alice", options)
            install_perl(cluster, guest)
            for kind, arguments in LOCAL_LOCKS.items():
                name, holder = f"{kind}{len(options)}.dat", Program(0)
                call_as(0, write_file, path := cluster.get_path(0, name), b"record 1\n")
                holder.call(lock_range, path, *arguments)
                client_result = lock_in_guest(guest, name, 0)
                local_result = try_call_as(0, lock_range, path, os.O_RDWR, fcntl.LOCK_EX)
                holder.call(write_at_offset, path, b"2", 7)
                guest.run_script(f"cat /share/{name}; sync")
                if client_result not in allowed_results or local_result != "EAGAIN" or read_file(path) != b"record 2\n":
                    violations.append(f"{kind} lock, options {options!r}: client {client_result}, filer {local_result}, contents {read_file(path)}")
    return violations


run_scenario(check_locks, *SMB_FLAGS)
