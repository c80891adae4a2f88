"""Linux's SMB client gets EBUSY for a read-only open of a file that has grown, while a colleague has it open for reading.

BusyBox's `sed -i` then replaces the file with an empty one. With --control the colleague has no such handle.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import ACCESS_READ
from harness.smbguest import start_guest


def check_edit(cluster):
    bob, violations = cluster.connect_user(0, "bob"), []
    for kernel_series in ("6.12", ""):
        with start_guest(kernel_series) as guest:
            guest.mount_share("/share", cluster, 0, "alice")
            guest.run_script(f"echo first > /share/first{kernel_series}.txt")
            bob.make_directory(directory := f"case{kernel_series}")
            bob.write_file(path := f"{directory}/log.txt", b"initial\n" * 10)
            if not IS_CONTROL:
                bob.open_file(path, ACCESS_READ)
            guest.run_script(f"stat /share/{path}")
            with bob.open_file(path) as file:
                file.write(b"colleague\n" * 500, 80)
            status, output = guest.try_script(f"sed -i s/initial/x/ /share/{path}")
            visible, listed = cluster.collect_kept_contents(directory)
            print(kernel_series or "6.1", "exit status:", status, "colleague's lines:", visible["log.txt"].count(b"colleague"))
            if status != 0:
                violations.append(f"{output}; log.txt has {len(visible['log.txt'])} bytes, with {len(visible) - 1} visible and {len(listed)} listed copies")
    return violations


run_scenario(check_edit, *SMB_FLAGS)
