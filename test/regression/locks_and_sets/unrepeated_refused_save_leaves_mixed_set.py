"""A quota refuses the last member of a shapefile's save. Before the save is repeated, another office opens the set for writing.

It must not get members of two saves. With --control the quota is removed and the save is completed first.
"""

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.processes import run_shell
from harness.refusedsets import get_sizes, save_until_refusal

RETRY = "timeout 50 sh -c 'until {}; do sleep 1; done'"


def check_set(cluster):
    save_until_refusal(cluster)
    if IS_CONTROL:
        cluster.run_in_office(0, "quota", "remove", "gis")
        run_shell(RETRY.format("head -c 495000 /dev/zero | dd of=gis/roads.dbf bs=1000 seek=1 conv=notrunc,fsync"), cluster.get_path(0))
    run_shell(RETRY.format("true <> gis/roads.shp"), cluster.get_path(1))
    cluster.wait_committed()
    sizes = get_sizes(cluster)
    return [f"the other office has the sizes {sizes}"] * (len(set(sizes)) > 1)


run_scenario(check_set, "--rtt", "10ms")
