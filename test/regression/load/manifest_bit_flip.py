"""One flipped bit in the primary's metadata/MANIFEST-* silently drops acknowledged saves that the standby still has.

While the link is cut, files are saved until the primary's database has moved them to a table and
retired its first write-ahead logs. The primary is killed,
one bit in the MANIFEST record of that table is flipped, and it is started again. The standby is never touched.
Every acknowledged save must then reach the other office, as the file or as a conflict copy.
--control omits the bit flip.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import DISK_FAULT_FLAGS, run_scenario
from harness.files import write_file
from harness.processes import call_with_timeout

PRIMARY = "office0-a"
FILE_BYTES = 10_000


def read_directory(directory):
    with ThreadPoolExecutor(32) as executor:
        return set(executor.map(lambda name: (directory / name).read_bytes(), os.listdir(directory)))


def run_case(cluster):
    cluster.start(*DISK_FAULT_FLAGS)
    directory = cluster.get_mount() / "project"
    directory.mkdir()
    write_file(directory / "base.txt", b"base")
    require_condition(cluster.try_wait_committed(), "the initial file did not commit")
    metadata = cluster.get_data_directory(PRIMARY) / "metadata"
    manifest = max(metadata.glob("MANIFEST-*"))
    flip_offset = manifest.stat().st_size + 10  # inside the record that will add the first table
    cluster.run_dev("cut", "office0")

    saved = {}

    def save_next_file():
        # A long name makes the records larger, so that fewer files fill a table.
        name = f"{len(saved):05d}-{'drawing-' * 25}.dat"
        content = os.urandom(FILE_BYTES)
        write_file(directory / name, content)
        saved[name] = content

    deadline = time.monotonic() + 80

    def save_while(condition):
        while condition():
            require_condition(time.monotonic() < deadline, "the database did not flush and retire its write-ahead logs in 80 s")
            save_next_file()

    save_while(lambda: not any(metadata.glob("*.sst")))
    first_wals = list(metadata.glob("*.log"))
    save_while(lambda: any(path.exists() for path in first_wals))
    time.sleep(1)
    print(f"acknowledged saves during the outage: {len(saved)}")

    cluster.run_dev("kill", PRIMARY)
    require_condition(manifest.stat().st_size > flip_offset, "the MANIFEST has no new record")
    if not IS_CONTROL:
        content = bytearray(manifest.read_bytes())
        content[flip_offset] ^= 1
        manifest.write_bytes(content)
        print(f"flipped one bit at offset {flip_offset} of {manifest.name} ({len(content)} bytes)")
    log_offset = len(cluster.read_log(PRIMARY))
    cluster.run_dev("start", PRIMARY, "--no-wait")
    cluster.wait_for_mode("paired", 10)
    cluster.run_dev("heal", "office0", "--no-wait")
    print("pair in sync:", cluster.wait_for_mode("paired", 30), "primary:", cluster.get_office_status()["primary"])
    print("errors logged by the damaged filer:", [line for line in cluster.read_log(PRIMARY)[log_offset:].splitlines() if "level=ERROR" in line][:3])
    print("wait-committed succeeded:", cluster.try_wait_committed(40))

    missing_counts = {}

    def has_all_saves():
        for office in ("office0", "office1"):
            contents, error = call_with_timeout(read_directory, 60, cluster.get_mount(office) / "project")
            require_condition(error != "TIMEOUT", f"reading the files of {office} took over 60 s")
            missing_counts[office] = sum(content not in (contents or ()) for content in saved.values())
        return not any(missing_counts.values())

    wait_until(has_all_saves, 10, 2)
    print(f"acknowledged saves in no file and no conflict copy, of {len(saved)}: {missing_counts}")
    print("conflicts listed:", len(cluster.query_json("conflicts", "list", "--all")["conflicts"] or []))
    return any(missing_counts.values())


run_scenario(run_case, starts_cluster=False)
