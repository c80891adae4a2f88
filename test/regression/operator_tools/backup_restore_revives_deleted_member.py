"""After the restore of a backup, a file set has one state: that of the backup, or that of the uncommitted save.

After the backup a shapefile is rewritten without its spatial index. While the hub is stopped, its .dbf is saved again.
With --control the rewritten shapefile has a new index.
"""

import json
import time

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import RECOVERY_FLAGS, run_scenario
from harness.processes import run_shell

QUERY = "ogrinfo -ro -al -q -spat 40 40 60 60 roads.shp | grep -c POINT || true"


def write_shapefile(cluster, origin, has_index):
    features = [{"type": "Feature", "properties": {"lanes": 1}, "geometry": {"type": "Point", "coordinates": [origin + index / 10] * 2}} for index in range(200)]
    (source := cluster.work_directory / "roads.json").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    run_shell(f"ogr2ogr -overwrite -lco SPATIAL_INDEX={'YES' if has_index else 'NO'} roads.shp {source}", cluster.get_mount(0))
    time.sleep(4)
    cluster.wait_committed()


def check_file_set(cluster):
    write_shapefile(cluster, 0, True)
    backup_id = cluster.create_backup()
    write_shapefile(cluster, 50, IS_CONTROL)
    print("before the restore:", list(cluster.read_tree(0)))
    time.sleep(12)  # the hub confirms that it has archived the commits
    cluster.stop_hub()
    run_shell("ogrinfo roads.shp -sql 'ALTER TABLE roads ADD COLUMN width integer'", cluster.get_mount(0))
    expected_count = int(run_shell(QUERY, cluster.get_mount(0)).stdout)
    cluster.restore_backup(backup_id)
    require_condition(wait_until(lambda: "every shard has a leader" in cluster.run_on_node("hub0", "status", check=False).stdout, 60), "no leaders")
    time.sleep(8)
    cluster.wait_committed()
    print("after the restore:", list(tree := cluster.read_tree(1)))
    require_condition(b"width" in tree["roads.dbf"], "the save is not the head")
    feature_count = int(run_shell(QUERY, cluster.get_mount(1)).stdout)
    return [] if feature_count == expected_count else [f"a spatial query finds {feature_count} features, expected {expected_count}"]


run_scenario(check_file_set, *RECOVERY_FLAGS)
