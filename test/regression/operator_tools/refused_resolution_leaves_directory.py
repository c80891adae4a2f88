"""The copy of a geodatabase has a subdirectory that the original lacks, and a member of the original is open.

The refused `conflicts resolve --keep copy` must change nothing. With --control the copy has no such subdirectory.
"""

from harness.cluster import run_scenario
from harness.rejected_documents import refuse_resolution


def check_resolution(cluster):
    _, expected, kept = refuse_resolution(cluster, "mkdir x.gdb x.gdb/index; echo base | tee x.gdb/table x.gdb/index/part")
    return [f"x.gdb has {kept}, expected {expected}"] * (kept != expected)


run_scenario(check_resolution, "--lease-term", "10s")
