"""If both filers get too little CPU time, "operations take longer, and the roles stay".

Each filer of office0 gets the same share of a core, and 200 users make 600 edits. An engineer has a document open throughout,
and saves it at the end. With --control there is no limit.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, capture_error
from harness.cluster import run_scenario
from harness.files import save_through_descriptor, write_file
from harness.overload import create_files, edit_file, format_name, limit_processor_time, summarize_edits

PERCENT = None if IS_CONTROL else int(os.environ.get("PERCENT", "15"))
USER_COUNT, EDIT_COUNT, FILE_BYTES = 200, 600, 50_000


def check_edits(cluster):
    create_files(cluster, 1, EDIT_COUNT, FILE_BYTES)
    write_file(cluster.get_path(0, "plan.txt"), b"plan")
    cluster.wait_committed()
    time.sleep(8)
    descriptor = os.open(cluster.get_path(0, "plan.txt"), os.O_RDWR)
    with limit_processor_time(cluster, ["office0-a", "office0-b"], PERCENT), ThreadPoolExecutor(USER_COUNT) as executor:
        violations = summarize_edits("office0", [executor.submit(edit_file, cluster, 0, format_name(1, index), FILE_BYTES) for index in range(EDIT_COUNT)])
    if (result := capture_error(save_through_descriptor, descriptor, b" edited")) != b"plan":
        violations.append(f"the save of the open document fails with {result}")
    return violations + [line for node in ("office0-a", "office0-b") for line in cluster.search_log(node, "leaving the pair")]


run_scenario(check_edits, "--shards", "16", "--rtt", "100ms")
