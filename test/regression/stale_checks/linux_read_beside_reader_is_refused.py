"""Linux's SMB client may get EBUSY for a read-only open of a file that has just grown, while a colleague has it open for reading.

It must read no zeros instead, and an open after actimeo must succeed. BusyBox's `sed -i` ignores the error and replaces
the file with an empty one, so a conflict copy must then keep the colleague's lines. With --control the colleague has no such handle.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smb2client import ACCESS_READ
from harness.smbguest import start_guest

INITIAL, APPENDED = b"initial\n" * 10, b"colleague\n" * 500


def grow_file(bob, guest, directory):
    """Returns the guest's path of a file that has grown since the guest has queried its size."""
    bob.make_directory(directory)
    bob.write_file(path := f"{directory}/log.txt", INITIAL)
    if not IS_CONTROL:
        bob.open_file(path, ACCESS_READ)
    guest.run_script(f"stat /share/{path}")
    with bob.open_file(path) as file:
        file.write(APPENDED, len(INITIAL))
    return f"/share/{path}"


def check_edit(cluster):
    bob, violations, expected_text = cluster.connect_user(0, "bob"), [], (INITIAL + APPENDED).decode().strip()
    for kernel_series in ("6.12", ""):
        with start_guest(kernel_series) as guest:
            guest.mount_share("/share", cluster, 0, "alice")
            guest.run_script(f"echo first > /share/first{kernel_series}.txt")
            status, output = guest.try_script(f"cat {(path := grow_file(bob, guest, f'read{kernel_series}'))}")
            if output != expected_text and (status == 0 or "busy" not in output):
                violations.append(f"the first read has exit status {status} and output {output[-100:]!r}")
            time.sleep(1.5)  # Exceeds actimeo.
            if (result := guest.try_script(f"cat {path}")) != (0, expected_text):
                violations.append(f"the second read has exit status {result[0]} and output {result[1][-100:]!r}")
            print("sed:", guest.try_script(f"sed -i s/initial/x/ {grow_file(bob, guest, directory := f'edit{kernel_series}')}"))
            visible, listed = cluster.collect_kept_contents(directory)
            if not any(content.endswith(APPENDED) for content in [*visible.values(), *listed]):
                violations.append(f"neither {list(visible)} nor {len(listed)} listed copies have the colleague's lines")
    return violations


run_scenario(check_edit, *SMB_FLAGS)
