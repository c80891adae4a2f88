"""Linux 6.12's SMB client reads zeros for a colleague's append while another of its programs has the file open. It is not the first open.

With --control no other program has the file open.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest


def check_reads(cluster):
    bob, violations = cluster.connect_user(0, "bob"), []
    with start_guest("6.12") as guest:
        guest.mount_share("/share", cluster, 0, "alice")
        guest.run_script("echo first > /share/first.txt")
        for index, command in enumerate(("tail -c 100 $path", "stat $path > /dev/null; tail -c 100 $path", "dd if=$path bs=64k")):
            bob.write_file(name := f"log{index}.txt", b"i" * 100)
            if not IS_CONTROL:
                guest.run_script(f"exec 3< /share/{name}; sleep 5 > /dev/null 2>&1 &")
            with bob.open_file(name) as log:
                log.write(b"b" * 5000, 100)
            if zero_count := guest.try_script(f"path=/share/{name}; {command}")[1].count("\0"):
                violations.append(f"{command!r} prints {zero_count} zeros")
    return violations


run_scenario(check_reads, *SMB_FLAGS)
