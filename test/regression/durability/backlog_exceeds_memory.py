"""A cut-off office must refuse changes with ENOSPC before its backlog exceeds the filer's memory, and must then drain.

The filers have a GOMEMLIMIT of 512 MiB, and each file has 195 kB of extended attributes. With --control there are 20 files.
"""

import os

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import write_file
from harness.load import generate_content

MAX_FILE_COUNT, STREAM_NAMES, STREAM_BYTES = 20 if IS_CONTROL else 400, ("user.a", "user.b", "user.c"), 65_000


def save_file(path, seed):
    with open(path, "wb", buffering=0) as file:
        for name in STREAM_NAMES:
            os.setxattr(file.fileno(), name, generate_content(f"{seed}{name}", STREAM_BYTES))
    return "saved"


def check_refusal(cluster):
    os.listdir(cluster.get_mount(0))
    cluster.cut_link(0)
    saved_count, result = 0, "saved"
    while saved_count < MAX_FILE_COUNT and (result := capture_error(save_file, cluster.get_path(0, f"photo{saved_count}.png"), saved_count)) == "saved":
        saved_count += 1
    print(f"{saved_count} files were saved; the last result is {result}")
    require_condition(saved_count >= 20, f"only {saved_count} files were saved before {result}")
    cluster.heal_link(0)
    cluster.wait_committed(120)
    write_file(cluster.get_path(0, "later.txt"), b"later")
    for seed in range(saved_count):
        for name in STREAM_NAMES:
            value = os.getxattr(cluster.get_path(1, f"photo{seed}.png"), name)
            require_condition(value == generate_content(f"{seed}{name}", STREAM_BYTES), f"{name} of photo{seed}.png differs in office1")
    return [] if result == ("saved" if IS_CONTROL else "ENOSPC") else [f"after {saved_count} files the result is {result}, expected ENOSPC"]


os.environ["GOMEMLIMIT"] = "512MiB"
run_scenario(check_refusal, "--rtt", "10ms")
