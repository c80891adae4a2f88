"""Two saves of geodatabases take 36 s: one of many members, and one with a slow member. Another office must not see a part of either.

With --control they take 4 s.
"""

import time

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario
from harness.files import write_file
from harness.processes import ALICE_UID, Program, run_shell
from harness.project import run_and_commit

STEP_COUNT = 20 if IS_CONTROL else 180


def save_many_members(directory):
    for index in range(STEP_COUNT):
        with open(f"{directory}/t{index}", "wb", buffering=0) as file:
            file.write(b"new")
            time.sleep(0.2)


def save_slow_member(directory):
    with open(f"{directory}/t1", "wb", buffering=0) as file:
        write_file(f"{directory}/t0", b"new")
        for _ in range(STEP_COUNT):
            file.write(b"new")
            time.sleep(0.2)


def check_saves(cluster):
    saves = {"many.gdb": (save_many_members, STEP_COUNT), "slow.gdb": (save_slow_member, 2)}
    run_shell("mkdir -m 777 project", cluster.get_path(0))
    for name, (_, member_count) in saves.items():
        run_and_commit(cluster, 0, ALICE_UID, f"mkdir {name}; for index in $(seq 0 {member_count - 1}); do printf old > {name}/t$index; done")
    programs = {name: Program(ALICE_UID) for name in saves}
    for name, (save, _) in saves.items():
        programs[name].start_call(save, cluster.get_path(0, f"project/{name}"))
    time.sleep(STEP_COUNT * 0.2 - 3)
    cluster.cut_link(0)
    for program in programs.values():
        program.finish_call()
    return [f"{name} is mixed" for name in saves if len({content[:3] for content in cluster.read_tree(1, f"project/{name}").values()}) > 1]


run_scenario(check_saves)
