"""Linux 6.1's SMB client gets EIO for a whole page that starts with a zero byte, seconds after the first open of its connection.

The file has grown between the client's stat and that open. With --control the page starts with another byte.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.smb import SMB_FLAGS
from harness.smbguest import start_guest


def check_write(cluster):
    bob = cluster.connect_user(0, "bob")
    bob.write_file("table.dat", b"a" * 4096)
    page = (b"1" if IS_CONTROL else b"\0") + (b"y\n" * 2048)[:4095]
    with start_guest() as guest, bob.open_file("table.dat") as table:
        guest.mount_share("/share", cluster, 0, "alice")
        guest.run_script(f"(printf '\\{page[0]:03o}'; yes | head -c 4095) > /tmp/page; stat /share/table.dat")
        table.write(b"b" * 8192, 4096)
        status, output = guest.try_script("exec 3<> /share/table.dat; sleep 5; dd bs=4096 count=1 <&3 > /dev/null 2>&1;"
                                          " dd if=/tmp/page bs=4096 conv=fsync >&3")
        time.sleep(2)
        is_stored = table.read(4096, 4096) == page
    return [] if status == 0 and is_stored else [f"exit status {status}, is_stored={is_stored}: {output}"]


run_scenario(check_write, *SMB_FLAGS)
