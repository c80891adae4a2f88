"""Merging the audit files and dropping duplicates of (time, shard, index, ordinal) keeps every event (docs/retention.md, Audit log).

The hub is rebuilt between two series of grants. With --control it is only restarted.
"""

import json
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import HUB_NODES, RECOVERY_FLAGS, run_scenario
from harness.files import write_file


def write_series(cluster, prefix):
    for index in range(20):
        write_file(cluster.get_mount(index % 2) / f"{prefix}-{index}.dwg", b"drawing")
    cluster.wait_committed()
    time.sleep(7)  # the nodes copy their events to the object store


def check_audit_log(cluster):
    write_series(cluster, "before")
    cluster.stop_hub()
    if IS_CONTROL:
        for node in HUB_NODES:
            cluster.run_dev("start", node, "--no-wait")
    else:
        cluster.rebuild_hub()
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(4)
    cluster.wait_committed()
    write_series(cluster, "after")
    events = [json.loads(line) for node in HUB_NODES for name in ("audit.restored.jsonl", "audit.jsonl")
              if (path := cluster.get_data_directory(node) / name).exists() for line in path.read_text().splitlines()]
    merged = {}
    for event in events:
        merged.setdefault((event["time"], event["shard"], event["index"], event["ordinal"]), event)
    grants = [(event["directory_id"], event["name"], event["fence"]) for event in merged.values() if event["msg"] == "grant"]
    if len(set(grants)) < len(grants):
        return ["the documented merge keeps a grant twice"]
    dropped = {(event["msg"], event["name"]) for event in events} - {(event["msg"], event["name"]) for event in merged.values()}
    return [f"the documented merge drops {len(dropped)} distinct events: {sorted(dropped)}"] if dropped else []


run_scenario(check_audit_log, *RECOVERY_FLAGS)
