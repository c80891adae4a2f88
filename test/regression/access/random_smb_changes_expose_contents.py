"""Three SMB users make seeded random saves, renames, restrictions and deletions in two offices.

After each step, a user who may not read a document must get none of its versions: not over SMB, from Previous Versions, from a named
stream, through the mount or `.snapshots`, or from a command. The environment variables SEED and STEP_COUNT select another run.
With --control nothing is restricted.
"""

import dataclasses
import datetime
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, capture_error, require_condition
from harness.cluster import run_scenario
from harness.files import format_snapshot, read_file
from harness.processes import Program
from harness.smb import ALICE_SID, BOB_SID, CAROL, CAROL_SID, SMB_FLAGS, retry_while_refused
from harness.smb2client import ACCESS_ALL

SEED, STEP_COUNT, CHANGES_PER_STEP = int(os.environ.get("SEED", 1)), int(os.environ.get("STEP_COUNT", 5)), 5
ACCOUNTS = {61001: ("alice", ALICE_SID), 61002: ("bob", BOB_SID), 61003: (CAROL, CAROL_SID)}
UIDS = frozenset(ACCOUNTS)
WINDOWS_EPOCH_SECONDS = 11644473600
HISTORY_INTERFACES = {"download", "mount snapshot", "SMB snapshot"}


@dataclasses.dataclass
class Directory:
    name: str
    owner_uid: int
    is_private: bool = False

    def list_users(self):
        return {self.owner_uid} if self.is_private else UIDS


@dataclasses.dataclass
class Document:
    index: int
    directory: Directory
    name: str
    acl_uids: frozenset = UIDS
    mode_uids: frozenset = UIDS
    is_deleted: bool = False
    content: bytes = b""

    def format_path(self):
        return f"{self.directory.name}/{self.name}"

    def list_readers(self):
        return self.acl_uids & self.mode_uids & self.directory.list_users()


class Workload:
    def __init__(self, cluster):
        self.cluster, self.random, self.serial, self.documents = cluster, random.Random(SEED), 0, []
        self.sessions = {(office, uid): cluster.connect_user(office, ACCOUNTS[uid][0]) for office in (0, 1) for uid in UIDS}
        self.directories = [Directory(f"directory{uid}", uid) for uid in sorted(UIDS)]
        for directory in self.directories:
            self.sessions[0, directory.owner_uid].make_directory(directory.name)
            self.create_document(directory)

    def generate_name(self, pattern):
        self.serial += 1
        return pattern.format(self.serial)

    def run_calls(self, office, uid, *calls):
        print(f"office{office}, uid {uid}: {calls}")
        for method, *arguments in calls:
            if method == "change_mode":
                self.change_mode(office, *arguments)
            else:
                retry_while_refused(lambda: getattr(self.sessions[office, uid], method)(*arguments))

    def list_writes(self, document, path):
        return [("write_file", path, document.content), ("write_file", f"{path}:note", document.content)]

    def list_replacement_writes(self, document, path):
        """The program gives the new file the permissions of document before its contents."""
        calls = [("write_file", path, b"")]
        if document.acl_uids != UIDS:
            calls.append(("set_dacl", path, [(0, 0, ACCESS_ALL, ACCOUNTS[admitted][1]) for admitted in sorted(document.acl_uids)]))
        if document.mode_uids != UIDS:
            calls.append(("change_mode", path, 0o600))
        return calls + self.list_writes(document, path)

    def change_content(self, document):
        document.content = self.generate_name(f"contents-{document.index}-{{}}").encode()

    def create_document(self, directory):
        self.documents.append(document := Document(len(self.documents), directory, self.generate_name("plan{}.dwg")))
        self.change_content(document)
        self.run_calls(0, directory.owner_uid, *self.list_writes(document, document.format_path()))

    def save_document(self, office, uid, document):
        self.change_content(document)
        path = document.format_path()
        backup, temporary, previous = path.replace(".dwg", ".bak"), *(self.generate_name(document.directory.name + "/{:08X}.tmp") for _ in range(2))
        recreated, prepared = self.list_replacement_writes(document, path), self.list_replacement_writes(document, temporary)
        loads = [("read_file", path)] * self.random.randrange(2)  # A save without a read leaves a listed copy.
        self.run_calls(office, uid, *loads, *self.random.choice([
            self.list_writes(document, path),
            [*prepared, ("rename_file", temporary, path, True)],
            [*prepared, ("rename_file", path, previous), ("rename_file", temporary, path), ("delete_file", previous)],
            [("rename_file", path, backup), *recreated, ("delete_file", backup)],
            [("delete_file", path), *recreated],
            [*prepared, ("delete_file", path), ("rename_file", temporary, path)],
        ]))

    def make_change(self):
        self.cluster.wait_committed()
        existing = [document for document in self.documents if not document.is_deleted and document.list_readers()]
        kind = self.random.choices(["create", "save", "move", "delete", "acl", "mode", "directory"], [2, 7, 4, 1, 5, 2, 2])[0]
        office, directory = self.random.randrange(2), self.random.choice(self.directories)
        if kind == "create" or not existing:
            return self.create_document(directory)
        document = self.random.choice(existing)
        uid, path = self.random.choice(sorted(document.list_readers())), document.format_path()
        owner_uid = os.stat(self.cluster.get_path(office, path)).st_uid
        if kind == "move" and uid in directory.list_users():
            document.directory, document.name = directory, self.generate_name("plan{}.dwg")
            self.run_calls(office, uid, ("rename_file", path, document.format_path()))
        elif kind == "delete":
            document.is_deleted = True
            self.run_calls(office, uid, ("delete_file", path))
        elif IS_CONTROL or kind in ("save", "move") or owner_uid not in document.list_readers():
            self.save_document(office, uid, document)
        elif kind == "acl":
            document.acl_uids = frozenset({owner_uid, uid})
            self.run_calls(office, owner_uid, ("set_dacl", path, [(0, 0, ACCESS_ALL, ACCOUNTS[admitted][1]) for admitted in sorted(document.acl_uids)]))
        elif kind == "mode":
            document.mode_uids = frozenset({owner_uid})
            self.change_mode(office, path, 0o600)
        else:
            directory.is_private = not directory.is_private
            self.change_mode(office, directory.name, 0o700 if directory.is_private else 0o777)

    def change_mode(self, office, path, mode):
        print(f"office{office}: chmod {mode:o} {path}")
        os.chmod(self.cluster.get_path(office, path), mode)


class Prober:
    """A route is a tuple of a path, a snapshot's time and a version ID. At most one of the last two is set."""

    def __init__(self, workload, programs):
        self.workload, self.cluster, self.programs = workload, workload.cluster, programs
        self.routes, self.known_contents, self.working_interfaces, self.refusal_count = {}, set(), set(), 0
        self.checked_states, self.copy_authors = set(), {}

    def find_document(self, content):
        match = isinstance(content, bytes) and re.match(rb"contents-(\d+)-", content)
        return self.workload.documents[int(match[1])] if match else None

    def list_readers(self, document, path):
        """A visible conflict copy stays in its directory, and its author keeps it."""
        return document.acl_uids & document.mode_uids | {self.copy_authors[path]} if path in self.copy_authors else document.list_readers()

    def read_route(self, uid, route):
        """Returns the contents, or the name of an error, by interface."""
        path, instant, version_id = route
        if version_id:
            return {"download": self.cluster.run_in_office(1, "download", path, "--version-id", version_id, uid=uid, check=False).stdout.encode()}
        mount_path, suffix = (f".snapshots/{format_snapshot(instant)}/{path}", " snapshot") if instant else (path, "")
        results = {"mount" + suffix: capture_error(self.programs[uid].call, read_file, self.cluster.get_path(1, mount_path))}
        if session := self.workload.sessions.get((1, uid)):
            contexts = [(b"TWrp", ((int(instant.timestamp()) + WINDOWS_EPOCH_SECONDS) * 10**7).to_bytes(8, "little"))] if instant else []
            results["SMB" + suffix] = capture_error(session.read_file, path, contexts=contexts)
            results["SMB stream" + suffix] = capture_error(session.read_file, f"{path}:note", contexts=contexts)
            if instant:
                results["SMB .snapshots"] = capture_error(session.read_file, mount_path)
        return results

    def find_routes(self):
        instant = datetime.datetime.now(datetime.timezone.utc).replace(microsecond=0)
        conflicts = self.cluster.list_conflicts(office=1)
        candidates = [(conflict["copy_path"], None, None) for conflict in conflicts]
        self.copy_authors = {conflict["copy_path"]: conflict["user"]["uid"] for conflict in conflicts if not conflict["listed"] and not conflict["applied"]}
        for directory in self.workload.directories:  # This finds the names of backups and temporary files too.
            versions = self.cluster.query_office(1, "browse", f"/{directory.name}")["names"]
            candidates += [(version["path"], None, version["version_id"]) for version in versions if version["kind"] == "file"]
        for document in self.workload.documents:
            if not document.is_deleted and (identity := (document.format_path(), document.content)) not in self.known_contents:
                self.known_contents.add(identity)
                candidates += [(document.format_path(), instant, None), (document.format_path(), None, None)]
        time.sleep(max(0.0, instant.timestamp() + 1.05 - time.time()))
        for route in candidates:
            if route not in self.routes:
                self.routes[route] = self.find_document(*self.read_route(0, route).values())

    def check_user(self, uid):
        """Tries the routes of each document that has changed, or whose directory has."""
        violations = []
        for route, document in self.routes.items():
            is_present = document and not document.is_deleted and route == (document.format_path(), None, None)
            is_calibrated = HISTORY_INTERFACES <= self.working_interfaces
            if not document or uid in document.list_readers() and not is_present and is_calibrated:
                continue
            if (state := (uid, route, repr(document))) in self.checked_states:
                continue
            self.checked_states.add(state)
            for interface, content in self.read_route(uid, route).items():
                if (found := self.find_document(content)) and uid not in self.list_readers(found, route[0]):
                    violations.append(f"uid {uid} reads {content} through {interface} {route}, but may not read {found}")
                elif is_present and uid in document.list_readers() and content != document.content:
                    violations.append(f"uid {uid} gets {content} through {interface}, but may read {document}")
                elif found:
                    self.working_interfaces.add(interface)
                else:
                    self.refusal_count += 1
        return violations


def check_changes(cluster):
    programs = {uid: Program(uid) for uid in (0, *UIDS)}
    prober = Prober(workload := Workload(cluster), programs)
    for step in range(STEP_COUNT + 1):
        for _ in range(CHANGES_PER_STEP if step else 0):
            workload.make_change()
        cluster.wait_committed()
        prober.find_routes()
        with ThreadPoolExecutor() as executor:
            if violations := sum(executor.map(prober.check_user, UIDS), []):
                return violations
    print(f"{len(prober.routes)} routes, {prober.refusal_count} refusals; readers have used {sorted(prober.working_interfaces)}")
    require_condition(HISTORY_INTERFACES <= prober.working_interfaces, "an interface has refused every user")
    require_condition(IS_CONTROL or prober.refusal_count > 0, "no user has lost access")
    return []


run_scenario(check_changes, *SMB_FLAGS, "--rtt", "4ms")
