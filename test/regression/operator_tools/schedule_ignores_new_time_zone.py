"""A bandwidth limit follows the time zone in which the filer was started, and not the machine's present one.

The commands on that machine already print the new local time. A private zone file stands for /etc/localtime, which
`timedatectl set-timezone` replaces. With --control the zone is set before the filers start.
"""

import datetime
import os
import shutil
import time
import zoneinfo

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import MIB, write_file

ZONE_NAME, LIMIT_BITS_PER_SECOND, FILE_BYTES = "Australia/Perth", 2_000_000, 4 * MIB


def check_limit(cluster):
    zone_path = cluster.work_directory / "localtime"
    shutil.copy(f"/usr/share/zoneinfo/{ZONE_NAME if IS_CONTROL else 'UTC'}", zone_path)
    os.environ["TZ"] = f":{zone_path}"
    cluster.start("--offices", "1")
    require_condition(wait_until(lambda: cluster.query_office(0, "performance")["offices"], 30, 1), "office0 has not reported after 30 s")
    shutil.copy(f"/usr/share/zoneinfo/{ZONE_NAME}", zone_path)
    local_hour = datetime.datetime.now(zoneinfo.ZoneInfo(ZONE_NAME)).hour
    hours = f"{(local_hour - 1) % 24:02}:00-{(local_hour + 2) % 24:02}:00"
    print(cluster.run_in_office(0, "bandwidth", "set", "office0", f"{LIMIT_BITS_PER_SECOND}bit", "--hours", hours).stdout, end="")
    time.sleep(6)
    start = time.monotonic()
    write_file(cluster.get_mount(0) / "model.ifc", os.urandom(FILE_BYTES))
    cluster.wait_committed()
    bits_per_second = 8 * FILE_BYTES / (time.monotonic() - start)
    activity = cluster.run_in_office(0, "activity").stdout
    require_condition("+08:00" in activity, f"the commands do not use {ZONE_NAME}: {activity}")
    print(f"{activity}the upload had {bits_per_second / 1e6:.1f} Mbit/s")
    return bits_per_second > 1.5 * LIMIT_BITS_PER_SECOND


run_scenario(check_limit, starts_cluster=False)
