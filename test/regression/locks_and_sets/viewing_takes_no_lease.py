"""Viewing a document leaves its lease in the editor's office, and works in an outage.

The viewers are LibreOffice, and an SMB client that locks the ranges of a compound file as Windows does. A lock of any other range needs the lease.
"""

import time

from harness.checks import capture_errno, capture_status
from harness.cluster import run_scenario
from harness.files import read_file, write_file
from harness.processes import call_as, run_process
from harness.smb import SMB_FLAGS
from harness.smb2client import ACCESS_READ

COMPOUND_FILE_OFFSETS = (0x7FFFFF00, 0x7FFFFF92, 0x7FFFFFFF)


def convert_document(cluster, path, extension):
    """Returns the contents of the result."""
    directory = cluster.work_directory
    (result_path := directory / f"items.{extension}").unlink(missing_ok=True)
    run_process(["soffice", f"-env:UserInstallation=file://{directory}/profile", "--headless", "--convert-to", extension, "--outdir", directory, path])
    return read_file(result_path) if result_path.exists() else b""


def view_document(cluster, viewer, situation):
    violations = []
    if b"beam" not in convert_document(cluster, cluster.get_path(1, "items.xls"), "html"):
        violations.append(f"{situation}: LibreOffice cannot view the document")
    file = viewer.open_file("items.xls", ACCESS_READ)
    results = [capture_status(file.lock_range, offset, 1) for offset in COMPOUND_FILE_OFFSETS]
    return violations + [f"{situation}: a viewer's lock has returned {result}" for result in results if isinstance(result, str)], file


def check_viewers(cluster):
    write_file(source_path := cluster.work_directory / "items.csv", b"item,cost\nbeam,100\n")
    document, viewer = convert_document(cluster, source_path, "xls"), cluster.connect_user(1, "bob")
    cluster.connect_user(0, "alice").write_file("items.xls", document)
    cluster.wait_committed()
    violations, file = view_document(cluster, viewer, "connected")
    cluster.cut_link(0, 1)
    time.sleep(6)
    if errno := capture_errno(call_as, 0, write_file, cluster.get_path(0, "items.xls"), document):
        violations.append(f"office0 has lost the lease to a viewer: its save fails with {errno}")
    if not isinstance(capture_status(file.lock_range, 0, 8), str):
        violations.append("a lock of bytes 0 to 7 is granted without the lease")
    file.close()
    return violations + view_document(cluster, viewer, "cut off")[0]


run_scenario(check_viewers, *SMB_FLAGS)
