"""A revoked filer must not read or commit through a hub node that was stalled during the revocation.

One hub node gets SIGSTOP, both filers of an office are revoked, and the node gets SIGCONT. Another office then saves a
file, and so does the revoked office. This is repeated for several offices, because it is a race.
With --control, every hub node is running during the revocation.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.processes import run_shell

OFFICE_COUNT, HUB_COUNT = 9, 3


def check_revocation(cluster):
    violations = []
    time.sleep(12)  # the hub nodes of a local cluster exchange the identities of its filers every 10 s
    for index in range(1, OFFICE_COUNT):
        office, mount = f"office{index}", cluster.get_mount(index)
        stalled_hub = f"hub{(index + index % 2) % HUB_COUNT}"
        configuration = cluster.directory / "nodes" / f"hub{(index + 2) % HUB_COUNT}" / "leasefs.toml"
        run_shell("ls", mount)
        if not IS_CONTROL:
            cluster.run_dev("pause", stalled_hub)
        start_time = time.monotonic()
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda machine: cluster.run_program("revoke", f"{office}-{machine}", "--office", office, "--config", configuration, check=True), "ab"))
        if not IS_CONTROL:
            cluster.run_dev("resume", stalled_hub, "--no-wait")
        stall_seconds = time.monotonic() - start_time
        run_shell(f"echo confidential > secret{index}", cluster.get_mount(0))
        run_shell(f"echo revoked > written{index}", mount, check=False)
        has_read = wait_until(lambda: "confidential" in run_shell(f"cat secret{index}", mount, check=False).stdout, 7)
        has_committed = run_shell(f"cat written{index}", cluster.get_mount(0), check=False).returncode == 0
        print(f"{office}, {stalled_hub} stalled for {stall_seconds:.1f} s: has_read={has_read} has_committed={has_committed}")
        violations += [f"revoked {office} read a file that was saved after its revocation"] * has_read
        violations += [f"revoked {office} committed a file that it saved after its revocation"] * has_committed
    return violations


run_scenario(check_revocation, "--shards", "4", "--hubs", str(HUB_COUNT), "--offices", str(OFFICE_COUNT))
