"""During an outage, an office saves 128 files of one geodatabase, each with 256 KiB of extended attributes (the documented limit).

All saves must commit after the link returns. --control gives each file 192 KiB.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.processes import run_with_timeout

FILE_COUNT = 128


def check_commit():
    with start_cluster("--shards", "16", "--offices", "2", "--hubs", "1", "--rtt", "10ms", "--link-rate", "1000Mbit") as cluster:
        local, remote = cluster.get_mount("office0") / "site.gdb", cluster.get_mount("office1") / "site.gdb"
        local.mkdir()
        cluster.wait_committed()
        cluster.cut_and_disconnect("office0")
        time.sleep(2)
        for index in range(FILE_COUNT):
            with open(local / f"a{index:08}.gdbtable", "wb") as file:
                file.write(b"rows")
                for stream in range(3 if IS_CONTROL else 4):
                    name = f"user.stream{stream}"
                    os.setxattr(file.fileno(), name, os.urandom(65536 - len(name)))
        cluster.run_dev("heal", "office0")
        is_committed = cluster.try_wait_committed(45)
        status = cluster.get_primary_status("office0")
        print(f"after the heal: committed={is_committed} connected={status['connected']} uncommitted_count={status['uncommitted_count']}")
        print("files in office1:", len(os.listdir(remote)))
        print("last error:", cluster.search_log("office0-a", "ERROR")[-1:])
        if not is_committed:
            print("office1, write-open:", run_with_timeout(f"dd if=/dev/null of={remote}/a00000000.gdbtable conv=notrunc", 15))
        return not is_committed or len(os.listdir(remote)) != FILE_COUNT


if __name__ == "__main__":
    run_script(check_commit)
