"""The link drops while each application has a document open over SMB: within the term, beyond it, and with a failover.

Expected: every save succeeds, the other office is refused until the lease has expired, and neither office's work is overwritten.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, NamedTuple

from harness.checks import capture_status
from harness.cluster import Cluster, run_scenario
from harness.smb import retry_while_refused
from harness.smb2client import CREATE_NEW, OVERWRITE_IF, SHARE_READ

TERM_SECONDS = 20
CASES = ("short-cut", "long-cut", "long-cut-uncontested", "short-cut-failover")
temporary_numbers = itertools.count(0xA1B20000)


class Application(NamedTuple):
    document: str
    owner_file: str = ""
    temporary: str = ""  # Without one, the application saves in place.
    backup: str = ""
    replaces_document: bool = False  # Otherwise it deletes the document, or renames it to the backup.


APPLICATIONS = {
    "autocad": Application("plan.dwg", "plan.dwl", "sav{:X}.tmp", "plan.bak"),
    "excel": Application("loads.xlsx", "~$loads.xlsx", "{:X}", "{:X}.tmp"),
    "excel2003": Application("loads.xls", "", "{:X}"),
    "word": Application("report.docx", "~$report.docx", "~WRD{:X}.tmp", "~WRL{:X}.tmp"),
    "libreoffice": Application("costs.ods", ".~lock.costs.ods#", "lu{:x}.tmp", replaces_document=True),
    "sketchup": Application("model.skp", "", "model-{:X}.tmp", "model.skb"),
    "unknown": Application("survey.xyz", "", "{:X}.tmp", "survey.xy_"),
    "microstation": Application("road.dgn"),
    "solidworks": Application("part.SLDPRT", "~$part.SLDPRT"),
}


def create_content(label: str) -> bytes:
    return (label.ljust(31) + "\n").encode() * 10000


class Editor:
    def __init__(self, cluster: Cluster, office: int, user: str, directory: str, application: Application) -> None:
        self.session, self.directory, self.application = cluster.connect_user(office, user), directory, application
        self.path = self.format_path(application.document)

    def format_path(self, name: str) -> str:
        return f"{self.directory}/{name.format(next(temporary_numbers))}"

    def open_document(self) -> bytes:
        self.file = self.session.open_file(self.path, share=SHARE_READ)
        if self.application.owner_file:
            self.owner_file = self.session.open_file(self.format_path(self.application.owner_file), disposition=OVERWRITE_IF)
            self.owner_file.write(b"owner")
        return self.file.read_all()

    def save_document(self, label: str) -> None:
        if not self.application.temporary:
            self.file.write(create_content(label))
            return self.file.flush()
        temporary, backup = self.format_path(self.application.temporary), self.format_path(self.application.backup)
        with self.session.open_file(temporary, disposition=CREATE_NEW) as file:
            file.write(create_content(label))
        self.file.close()
        if self.application.backup:
            capture_status(self.session.delete_file, backup)
            self.session.rename_file(self.path, backup)
        elif not self.application.replaces_document:
            self.session.delete_file(self.path)
        self.session.rename_file(temporary, self.path, self.application.replaces_document)
        if backup.endswith(".tmp"):
            self.session.delete_file(backup)
        self.file = self.session.open_file(self.path, share=SHARE_READ)

    def close_document(self) -> None:
        capture_status(self.file.close)
        if self.application.owner_file:
            self.owner_file.close()
            capture_status(self.session.delete_file, self.format_path(self.application.owner_file))


class LinkDrop:
    """One case for all applications at once. Alice's office is cut off."""

    def __init__(self, cluster: Cluster, case: str) -> None:
        self.cluster, self.case, self.violations = cluster, case, []
        self.alice, self.bob = self.connect_editors(0, "alice"), self.connect_editors(1, "bob")

    def connect_editors(self, office: int, user: str) -> list[Editor]:
        return [Editor(self.cluster, office, user, f"{self.case}-{name}", application) for name, application in APPLICATIONS.items()]

    def check_all(self, editors: list[Editor], action: str, call: Callable[[Editor], object], expected: object = None) -> None:
        with ThreadPoolExecutor(len(editors)) as executor:
            for editor, actual in zip(editors, executor.map(lambda editor: capture_status(call, editor), editors)):
                if actual != expected:
                    self.violations.append(f"{editor.path}: {action} returned {str(actual)[:40]}, expected {str(expected)[:40]}")

    def open_documents(self, editors: list[Editor], expected_label: str) -> None:
        self.check_all(editors, "the open", lambda editor: retry_while_refused(editor.open_document), create_content(expected_label))

    def save_documents(self, editors: list[Editor], label: str) -> None:
        self.check_all(editors, f"the save '{label}'", lambda editor: editor.save_document(label))

    def edit_documents(self, editors: list[Editor], expected_label: str, label: str) -> None:
        self.open_documents(editors, expected_label)
        self.save_documents(editors, label)
        self.check_all(editors, "the close", Editor.close_document)

    def run_case(self) -> None:
        for editor in self.alice:
            editor.session.make_directory(editor.directory)
            editor.session.write_file(editor.path, create_content("original"))
        self.cluster.wait_committed()
        self.edit_documents(self.bob, "original", "bob 0")
        self.open_documents(self.alice, "bob 0")
        self.cluster.wait_committed()
        self.cluster.cut_link(0)
        self.save_documents(self.alice, "alice 1")
        if self.case.endswith("failover"):
            killed_node = self.cluster.fail_over(0)
            self.cluster.restart_node(0, killed_node)
            self.alice = self.connect_editors(0, "alice")
        self.check_all(self.bob, "the open in the other office", lambda editor: editor.session.open_file(editor.path), "MEDIA_WRITE_PROTECTED")
        if self.case.endswith("failover"):
            self.open_documents(self.alice, "alice 1")
        if self.case.startswith("long"):
            self.cluster.wait_for_regrant()
        if self.case == "long-cut":
            self.edit_documents(self.bob, "bob 0", "bob 1")
        self.save_documents(self.alice, "alice 2")
        self.cluster.heal_link(0)
        self.save_documents(self.alice, "alice 3")
        self.check_all(self.alice, "the close", Editor.close_document)
        time.sleep(4)  # A branch ends after its last close.
        self.cluster.wait_committed()
        for editor in self.alice:
            self.check_directory(editor)

    def check_directory(self, editor: Editor) -> None:
        tree = self.cluster.read_tree(1, editor.directory)
        stem, extension = editor.application.document.split(".")
        copies = [content for name, content in tree.items() if name.startswith(f"{stem} (conflict, office0, alice") and name.endswith(extension)]
        expected = (create_content("bob 1"), [create_content("alice 3")]) if self.case == "long-cut" else (create_content("alice 3"), [])
        if (tree.get(editor.application.document), copies) != expected or self.cluster.read_tree(0, editor.directory) != tree:
            labels = [{name: content[:8] for name, content in self.cluster.read_tree(office, editor.directory).items()} for office in (0, 1)]
            self.violations.append(f"{editor.directory}: the offices have {labels}")


def check_cases(cluster: Cluster) -> list[str]:
    violations = []
    for case in CASES:
        link_drop = LinkDrop(cluster, case)
        link_drop.run_case()
        violations += link_drop.violations
    return violations


run_scenario(check_cases, "--smb", "--rtt", "60ms", "--lease-term", f"{TERM_SECONDS}s")
