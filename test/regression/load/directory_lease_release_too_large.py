"""An office copies 33,000 small drawings into one directory. No fault is injected.

Once they have committed, the office must be idle: it sends almost nothing, and `leasefs drain` succeeds.
--control names the files *.png, which have no owner files. Creating the files takes most of the run time.
"""

import time
from concurrent.futures import ProcessPoolExecutor

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster

FILE_COUNT = 33_000
WORKER_COUNT = 8


def create_files(directory, extension, start):
    for index in range(start, FILE_COUNT, WORKER_COUNT):
        with open(f"{directory}/standard-part-{index:06}.{extension}", "wb") as file:
            file.write(b"drawing")


def measure_upstream(cluster):
    """Returns the upstream traffic of office0 over 5 s, in Mbit/s."""
    bytes_before = cluster.get_office_status("office0")["wan_bytes_up"]
    time.sleep(5)
    return (cluster.get_office_status("office0")["wan_bytes_up"] - bytes_before) * 8 / 5e6


def check_release():
    with start_cluster("--offices", "1", "--hubs", "1", "--shards", "2", "--rtt", "10ms") as cluster:
        directory = cluster.get_mount("office0") / "library"
        directory.mkdir()
        start = time.monotonic()
        with ProcessPoolExecutor(WORKER_COUNT) as executor:
            for future in [executor.submit(create_files, directory, "png" if IS_CONTROL else "dwg", offset) for offset in range(WORKER_COUNT)]:
                future.result()
        print(f"created {FILE_COUNT} files in {time.monotonic() - start:.0f} s")
        is_committed = cluster.try_wait_committed(60)
        time.sleep(7)  # the directory lease returns after 3 idle seconds
        print(f"committed={is_committed}; upstream traffic of the idle office: {measure_upstream(cluster):.2f} Mbit/s of 50")
        drain = cluster.run_command("drain", "--office", "office0", "--timeout", "20s", check=False)
        print(f"drain: exit status {drain.returncode}: {(drain.stdout + drain.stderr).strip()[-300:]}")
        if drain.returncode != 0:
            cluster.run_dev("kill", "office0-a")
            cluster.run_dev("start", "office0-a")
            time.sleep(5)
            print(f"after a failover: {measure_upstream(cluster):.2f} Mbit/s")
        return drain.returncode != 0 or not is_committed


if __name__ == "__main__":
    run_script(check_release)
