"""An office that has only viewed files and directories locks them if its link, or that of their last editor, fails 3 s later.

Finder and Explorer write streams, times and hidden files, and viewers ask for more access than they use.
With --control the viewer only reads.
"""

import time

from harness.checks import IS_CONTROL, capture_status
from harness.cluster import run_scenario
from harness.smb2client import ACCESS_DELETE, ACCESS_READ, ACCESS_READ_WRITE, ACCESS_WRITE_ATTRIBUTES, OPTION_DIRECTORY

ATTRIBUTE_READ_ONLY, ATTRIBUTE_HIDDEN, ATTRIBUTE_SYSTEM = 1, 2, 4
DOCUMENTS = ["stream.pdf", "times.pdf", "unchanged.dwg", "delete_access.pdf", "roads.dbf"]
BROWSER_FILES = {".DS_Store": ATTRIBUTE_HIDDEN, "Thumbs.db": ATTRIBUTE_HIDDEN | ATTRIBUTE_SYSTEM, "desktop.ini": ATTRIBUTE_HIDDEN | ATTRIBUTE_SYSTEM}


def write_side_effects(viewer):
    for name in ("stream.pdf", "roads.dbf"):
        viewer.write_file(f"site/{name}:com.apple.lastuseddate#PS", bytes(16))
    with viewer.open_file("site/times.pdf", ACCESS_WRITE_ATTRIBUTES) as file:
        file.set_basic_info(write_time=133_000_000_000_000_000)
    viewer.open_file("site/unchanged.dwg", ACCESS_READ_WRITE).close()
    viewer.open_file("site/delete_access.pdf", ACCESS_READ | ACCESS_DELETE).close()
    viewer.write_file("site:AFP_AfpInfo", bytes(60))
    with viewer.open_file("site", ACCESS_WRITE_ATTRIBUTES, options=OPTION_DIRECTORY) as directory:
        directory.set_basic_info(attributes=ATTRIBUTE_READ_ONLY)
    for name, attributes in BROWSER_FILES.items():
        viewer.write_file("site/" + name, b"icon positions", attributes=attributes)


def check_outage(cluster):
    alice, bob = cluster.connect_user(0, "alice"), cluster.connect_user(1, "bob")
    alice.make_directory("site")
    for path in ["edited.dwg", "site/roads.shp"] + ["site/" + name for name in DOCUMENTS]:
        alice.write_file(path, b"revision A")
    cluster.wait_committed()
    bob.write_file("edited.dwg", b"revision B")
    for name in DOCUMENTS:
        bob.read_file("site/" + name)
    if not IS_CONTROL:
        write_side_effects(bob)
    cluster.wait_committed()
    time.sleep(3)
    cluster.cut_link(0, 1)
    results = {"save " + name: capture_status(alice.write_file, "site/" + name, b"revision C") for name in DOCUMENTS}
    cluster.heal_link(0)
    results["rename site"] = capture_status(alice.rename_file, "site", "yard")
    directory = "site" if results["rename site"] else "yard"
    results |= {"delete " + name: capture_status(alice.delete_file, f"{directory}/{name}") for name in alice.list_directory(directory)}
    results["save edited.dwg in the cut-off office"] = capture_status(bob.write_file, "edited.dwg", b"revision C")
    return [f"{step}: {status}" for step, status in results.items() if status]


run_scenario(check_outage, "--smb")
