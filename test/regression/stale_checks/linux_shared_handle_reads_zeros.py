"""Linux 6.12's SMB client may read zeros for a colleague's append while another of its programs has the file open, as with any Samba server.

The file must keep its bytes, and a later open must read them, also of the last file, which the guest's shell keeps open.
A mount with cache=none must read no zeros.
"""

import time

from harness.checks import abbreviate_text
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest

INITIAL, APPENDED = "i" * 100, "b" * 5000
COMMANDS = ("tail -c 100 $path", "stat $path > /dev/null; tail -c 100 $path", "dd if=$path bs=64k 2> /dev/null")


def check_reads(cluster):
    bob, violations = cluster.connect_user(0, "bob"), []
    for options, allowed_characters in (("", "ib\0"), (",cache=none", "ib")):
        with start_guest("6.12") as guest:
            guest.mount_share("/share", cluster, 0, "alice", options)
            guest.run_script("echo first > /share/first.txt")
            names = [f"log{len(options)}_{index}.txt" for index in range(len(COMMANDS))]
            for name, command in zip(names, COMMANDS):
                bob.write_file(name, INITIAL.encode())
                guest.run_script(f"exec 3< /share/{name}; sleep 5 > /dev/null 2>&1 &")
                with bob.open_file(name) as log:
                    log.write(APPENDED.encode(), len(INITIAL))
                status, output = guest.try_script(f"path=/share/{name}; {command}")
                if output.strip(allowed_characters) and (status == 0 or "busy" not in output):
                    violations.append(f"{command!r}, options {options!r}: exit status {status}, output {output[-100:]!r}")
            time.sleep(6.5)  # Exceeds the other program's lifetime and actimeo.
            for name in names:
                for reader, text in (("the guest", guest.run_script(f"cat /share/{name}")), ("bob", bob.read_file(name).decode())):
                    if text != INITIAL + APPENDED:
                        violations.append(f"{name}, options {options!r}: a later read by {reader} returns {abbreviate_text(text)}")
    return violations


run_scenario(check_reads, *SMB_FLAGS)
