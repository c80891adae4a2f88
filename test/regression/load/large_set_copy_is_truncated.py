"""The conflict copy of a geodatabase with 8,403 files has only 8,192 of them.

The original must not be mixed either. With --control the geodatabase has 4,203 files.
"""

import os
import time

from harness.checks import IS_CONTROL, run_script
from harness.cluster import start_cluster
from harness.files import edit_file, open_and_close, print_tree, write_file
from harness.processes import call_as


def create_tables(directory, indexes):
    for index in indexes:
        open_and_close(f"{directory}/b{index:08x}.gdbtable", os.O_CREAT | os.O_WRONLY)


def check_set():
    names = ["a00000009.gdbtable", "a00000009.gdbtablx", "a00000009.spx"]
    with start_cluster("--lease-term", "10s") as cluster:
        directories = [cluster.get_path(office_index, "parcels.gdb") for office_index in (0, 1)]
        staging_directory = cluster.get_path(0, "parcels")  # names are created much faster outside a geodatabase
        call_as(0, os.mkdir, staging_directory)
        indexes = range(4200 if IS_CONTROL else 8400)
        for start in indexes[::1000]:
            call_as(0, create_tables, staging_directory, indexes[start:start + 1000])
        cluster.wait_committed()
        call_as(0, os.rename, staging_directory, directories[0])
        for name in names:
            call_as(0, write_file, f"{directories[0]}/{name}", b"base")
        cluster.wait_committed()
        cluster.cut_link(0)
        for name in names[1:]:
            call_as(0, edit_file, f"{directories[0]}/{name}", b" office0")
        cluster.wait_for_regrant()
        for name in names[:2]:
            call_as(0, edit_file, f"{directories[1]}/{name}", b" office1")
        cluster.heal_link(0)
        cluster.wait_committed()
        time.sleep(2)
        print_tree("office1", tree := {path: content for path, content in cluster.read_tree(1).items() if content})
        file_counts = {name: len(call_as(0, os.listdir, cluster.get_path(1, name))) for name in call_as(0, os.listdir, cluster.get_path(1))}
        print("file counts:", file_counts)
        for line in cluster.run_command("conflicts", "list", "--office", "office1", check=False).stdout.splitlines()[-4:]:
            print(line[:200])
        return len(set(file_counts.values())) > 1 or len({tree[f"parcels.gdb/{name}"] for name in names} - {b"base"}) > 1


run_script(check_set)
