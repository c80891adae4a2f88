"""Replays the file operations of twelve users of one workshared model over SMB, and checks what they read and what is acknowledged.

The opens and locks follow the vendor's documentation. The contents are the replay's own: the model has a header with the list of all
synchronizations, and blocks whose bytes depend on the last of them. eperms.dat lists each borrowing and each return of an element.
"""

import collections
import json
import os
import random
import statistics
import struct
import threading
import time

from harness.checks import require_condition, wait_until
from harness.smb2client import ACCESS_READ, OVERWRITE_IF, SHARE_READ, SHARE_WRITE, SMBError

MODEL, BACKUP = "Tower.rvt", "Tower_backup"
LOG, OWNERS, HISTORY = (f"{BACKUP}/{name}" for name in ("Tower.slog", "eperms.dat", "history.dat"))
ROUND_TRIPS = ("30ms", "80ms", "150ms", "250ms")
USERS_PER_OFFICE, ELEMENT_COUNT, BLOCK_BYTES = 3, 20, 1 << 16
BLOCK_COUNT = int(os.environ.get("MODEL_MEGABYTES", "20")) * 1_000_000 // BLOCK_BYTES
CLUSTER_FLAGS = ("--smb", "--smb-users", "12", "--offices", "4", "--shards", "4", "--link-rate", "200Mbit")
LOCK_OFFSET, UNLOCK = 1 << 40, 4
REFUSALS = ("SHARING_VIOLATION", "MEDIA_WRITE_PROTECTED", "LOCK_NOT_GRANTED", "FILE_LOCK_CONFLICT")


def generate_block(index, change):
    return random.Random(f"{index} {change}").randbytes(BLOCK_BYTES)


def list_changed_blocks(change):
    return random.Random(change).sample(range(1, BLOCK_COUNT), BLOCK_COUNT // 20)


def encode_header(changes):
    return json.dumps(changes).encode().ljust(BLOCK_BYTES)


def find_owners(events):
    """Returns the owner of each borrowed element, or None if one has had two."""
    owners = {}
    for _, user, element in events:
        if element is None:
            owners = {borrowed: owner for borrowed, owner in owners.items() if owner != user}
        elif owners.setdefault(element, user) != user:
            return None
    return owners


class Replay:
    """connect takes an office index and a user name, and returns a session on a new connection."""

    def __init__(self, connect):
        self.connect, self.violations, self.mutex = connect, [], threading.Lock()
        self.acknowledged = {MODEL: [], OWNERS: [], LOG: []}  # the IDs of the changes
        self.interrupted_changes, self.errors, self.durations = set(), collections.Counter(), collections.defaultdict(list)
        self.last_office, self.last_changes = None, []  # acknowledged since the lease has last moved
        self.optional_changes = []  # those of an office that loses its lease
        self.fault, self.is_stopped = None, False
        names = ["alice", "bob", *(f"user{index}" for index in range(2, len(ROUND_TRIPS) * USERS_PER_OFFICE))]
        self.users = [User(self, index // USERS_PER_OFFICE, name) for index, name in enumerate(names)]

    def create_model(self):
        session = self.connect(0, "alice")
        session.make_directory(BACKUP)
        session.write_file(MODEL, b"".join([encode_header([]), *(generate_block(index, "") for index in range(1, BLOCK_COUNT))]))
        for path, data in ((OWNERS, b"[]"), (HISTORY, b"[]"), (LOG, b"created\n")):
            session.write_file(path, data)

    def start_users(self):
        for user in self.users:
            user.thread.start()

    def stop_users(self):
        self.is_stopped = True
        for user in self.users:
            user.thread.join(120)
            require_condition(not user.thread.is_alive(), f"{user.name} has not stopped after 120 s")

    def require_progress(self, phase, operation_count=2, users=None, timeout_seconds=150):
        """Waits until each of users has completed operation_count further operations."""
        targets = {user: user.operation_count + operation_count for user in users or self.users}
        if not wait_until(lambda: all(user.operation_count >= target for user, target in targets.items()), timeout_seconds):
            starved = [user.name for user, target in targets.items() if user.operation_count < target]
            self.violations.append(f"{phase}: {starved} have not completed {operation_count} operations in {timeout_seconds} s")
        with self.mutex:
            durations = {kind: f"{len(values)} x {statistics.median(values):.2f} s, at most {max(values):.2f} s" for kind, values in self.durations.items()}
            print(f"{phase}: {durations}; errors: {dict(self.errors)}")
            self.durations.clear()

    def inject_fault(self, fault):
        """Calls fault with the index of an office in which a synchronization is half done, and returns that index."""
        offices = []
        self.fault = lambda office: (fault(office), offices.append(office))
        require_condition(wait_until(lambda: offices, 150), "no synchronization has begun in 150 s")
        return offices[0]

    def acknowledge(self, path, change, office):
        with self.mutex:
            self.acknowledged[path].append(change)
            if office != self.last_office:
                self.last_office, self.last_changes = office, []
            self.last_changes.append(change)

    def list_required(self, path):
        with self.mutex:
            return [change for change in self.acknowledged[path] if change not in self.optional_changes]

    def check_changes(self, reader, path, expected, changes):
        if missing := set(expected).difference(changes):
            self.violations.append(f"{reader} has read {path} without the acknowledged changes {sorted(missing)}")

    def check_model(self, reader, session, model, known_changes=None, directory=BACKUP):
        """Returns the synchronizations of the open model. Reads the blocks that those in known_changes do not account for, or all."""
        changes, history = json.loads(model.read(0, BLOCK_BYTES)), json.loads(session.read_file(HISTORY.replace(BACKUP, directory)))
        # One server also shows a synchronization that has failed between the two files.
        if history != changes[:len(history)] or not self.interrupted_changes.issuperset(changes[len(history):]):
            self.violations.append(f"{reader} has read a model with {changes[-3:]} and a history with {history[-3:]}")
        if history and session.read_file(f"{directory}/{len(history)}.rws") != history[-1].encode():
            self.violations.append(f"{reader} has read a history with {history[-1]} and the .rws file of another synchronization")
        last_changes = {index: change for change in changes for index in list_changed_blocks(change)}
        for index in range(1, BLOCK_COUNT):
            change = last_changes.get(index, "")
            is_known = known_changes is not None and (change == "" or change in known_changes)
            if not is_known and model.read(index * BLOCK_BYTES, BLOCK_BYTES) != generate_block(index, change):
                self.violations.append(f"{reader} has read a model whose block {index} is not that of {change!r}")
                break
        return changes

    def check_outcome(self):
        """Reads everything in each office without opening the log for writing, and returns all violations."""
        for office in range(len(ROUND_TRIPS)):
            session, reader = self.connect(office, "alice"), f"a viewer in office{office}"
            with session.open_file(MODEL, ACCESS_READ) as model:
                self.check_changes(reader, MODEL, self.list_required(MODEL), self.check_model(reader, session, model, None if office == 0 else []))
            events, lines = json.loads(session.read_file(OWNERS)), session.read_file(LOG).decode().splitlines()
            self.check_changes(reader, OWNERS, self.list_required(OWNERS), [event[0] for event in events])
            self.check_changes(reader, LOG, self.list_required(LOG), lines)
            if find_owners(events) is None or len(set(lines)) < len(lines):
                self.violations.append(f"{reader} has read an element with two owners, or a repeated log line")
        print("acknowledged:", {path: len(changes) for path, changes in self.acknowledged.items()})
        return self.violations

    def check_errors(self, phase, faulty_office=None):
        """Expects only refusals since the last call, except in faulty_office."""
        with self.mutex:
            if unexpected := {key: count for key, count in self.errors.items() if key[0] != faulty_office and key[1] not in REFUSALS}:
                self.violations.append(f"{phase}: unexpected errors by office: {unexpected}")
            self.errors.clear()


class User:
    def __init__(self, replay, office, name):
        self.replay, self.office, self.name, self.random = replay, office, name, random.Random(name)
        self.session, self.log, self.known_changes, self.change_count, self.operation_count = None, None, [], 0, 0
        self.reopen_count = 0
        self.thread = threading.Thread(target=self.run_operations, daemon=True)

    def run_operations(self):
        try:
            while not self.replay.is_stopped:
                weights = (5, 1, 1) if self.replay.fault is None else (0, 1, 0)
                operation, start = self.random.choices((self.borrow, self.synchronize, self.reload), weights)[0], time.monotonic()
                self.repeat_until_done(operation)
                with self.replay.mutex:
                    self.replay.durations[operation.__name__].append(time.monotonic() - start)
                self.repeat_until_done(self.write_log)
                self.operation_count += 1
                time.sleep(self.random.uniform(0.1, 1))
            self.close_model()
        except Exception as error:
            self.replay.violations.append(f"{self.name} has stopped: {error!r}")
            raise

    def repeat_until_done(self, operation):
        while not self.replay.is_stopped:
            try:
                self.session = self.session or self.replay.connect(self.office, self.name)
                self.log = self.log or self.session.open_file(LOG, share=SHARE_READ | SHARE_WRITE)
                return operation()
            except SMBError as error:
                with self.replay.mutex:
                    self.replay.errors[self.office, error.name] += 1
                if error.name not in REFUSALS:
                    self.close_model()
                    self.reopen_count += 1
                time.sleep(self.random.uniform(0.05, 0.3))
        return None

    def close_model(self):
        if self.session:
            self.session.connection.disconnect()
        self.session, self.log = None, None

    def generate_change(self):
        self.change_count += 1
        return f"{self.name}-{self.change_count}"

    def write_log(self):
        """Two users of one server would otherwise find the same end of the file."""
        self.log.lock_range(LOCK_OFFSET, 1)
        try:
            change = self.generate_change()
            self.log.write(f"{change}\n".encode(), struct.unpack_from("<Q", self.log.query_info(5), 8)[0])
            self.replay.acknowledge(LOG, change, self.office)
        finally:
            self.log.lock_range(LOCK_OFFSET, 1, UNLOCK)

    def borrow(self):
        self.change_owners(self.random.randrange(ELEMENT_COUNT))

    def change_owners(self, element):
        """Borrows element if it is free, or returns all of the user's elements if it is None."""
        expected, change = self.replay.list_required(OWNERS), self.generate_change()
        with self.session.open_file(OWNERS, share=0) as file:
            events = json.loads(file.read_all())
            self.replay.check_changes(self.name, OWNERS, expected, [event[0] for event in events])
            if element in find_owners(events):
                return
            file.write(json.dumps([*events, [change, self.name, element]]).encode())
        self.replay.acknowledge(OWNERS, change, self.office)

    def reload(self):
        expected = self.replay.list_required(MODEL)
        with self.session.open_file(MODEL, ACCESS_READ, SHARE_READ) as model:
            self.load_changes(model, expected)

    def load_changes(self, model, expected):
        self.known_changes = self.replay.check_model(self.name, self.session, model, self.known_changes)
        self.replay.check_changes(self.name, MODEL, expected, self.known_changes)

    def synchronize(self):
        expected, change = self.replay.list_required(MODEL), self.generate_change()
        with self.session.open_file(MODEL, share=SHARE_READ) as model:
            model.lock_range(LOCK_OFFSET, 1)
            self.load_changes(model, expected)
            changes = [*self.known_changes, change]
            try:
                self.write_changes(model, changes)
            except SMBError:
                self.replay.interrupted_changes.add(change)
                raise
            model.lock_range(LOCK_OFFSET, 1, UNLOCK)
        self.replay.acknowledge(MODEL, change, self.office)
        self.repeat_until_done(lambda: self.change_owners(None))

    def write_changes(self, model, changes):
        for index in list_changed_blocks(changes[-1]):
            model.write(generate_block(index, changes[-1]), index * BLOCK_BYTES)
        model.write(encode_header(changes))
        model.flush()
        if fault := self.replay.fault:
            self.replay.fault = None
            self.replay.interrupted_changes.add(changes[-1])  # another user may read before this one learns of the fault
            fault(self.office)
        with self.session.open_file(f"{BACKUP}/{len(changes)}.rws", share=0, disposition=OVERWRITE_IF) as file:
            file.write(changes[-1].encode())
        self.session.write_file(HISTORY, json.dumps(changes).encode(), share=0)
        self.replay.interrupted_changes.discard(changes[-1])


def start_replay(cluster, user_count=None):
    """Returns a running replay of the first user_count users, or of all, on a cluster with CLUSTER_FLAGS."""
    replay = Replay(lambda office, user: cluster.connect_user(office, user, 120))
    replay.create_model()
    cluster.wait_committed(200)
    for office, round_trip in enumerate(ROUND_TRIPS):
        cluster.run_dev("link", f"office{office}", "--rtt", round_trip)
    replay.users = replay.users[:user_count]
    replay.start_users()
    return replay
