"""A program extends the three members of a shapefile. A quota refuses its first write to the last one, and it closes them all.

No office may get the two other members as current. With --control one byte of the last member is written before the refusal.
It watches for only 20 s of the wait for a repetition. unrepeated_refused_save_leaves_mixed_set shows what follows that wait.
"""

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario
from harness.refusedsets import get_sizes, save_until_refusal


def check_set(cluster):
    save_until_refusal(cluster, starts_last_member=IS_CONTROL)
    is_split = wait_until(lambda: len(set(get_sizes(cluster))) > 1, 20, 0.5)
    return [f"the other office has the sizes {get_sizes(cluster)}"] * is_split


run_scenario(check_set, "--rtt", "10ms")
