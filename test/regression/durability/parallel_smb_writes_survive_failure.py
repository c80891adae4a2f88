"""SMB clients keep several writes in flight while their filer is killed or paused or they disconnect, with and without a standby.

Expected: each answered write is in the file or in a conflict copy. If both filers are killed while writes are in flight, that holds for the
flushed ones. If the clients have paused before, it holds for all. The file is a flushed state, or a longer one without a hole.
"""

import itertools
import os
import random
import threading
import time

from harness.checks import SetupError, require_condition, wait_until
from harness.cluster import Cluster, run_scenario
from harness.smb2client import OPEN_IF, Session, SMBError

MIB = 1 << 20
WRITE_SIZES = (1, 4096, 32_768, 65_537, 300_000, MIB - 4096, MIB - 4095, MIB, MIB + 1, 2 * MIB)
PATTERNS = ("overwrite", "append", "shuffled-append", "preallocate", "create")
FAULTS = ("kill", "pause", "kill-both", "kill-both-after-pause", "kill-without-standby", "disconnect", "disconnect-without-standby")
MAXIMUM_FILE_BYTES = 40 * MIB
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", len(FAULTS)))


class Writer(threading.Thread):
    """Sends batches of concurrent writes to disjoint ranges, and flushes after some batches."""

    def __init__(self, session: Session, path: str, pattern: str) -> None:
        super().__init__()
        self.session, self.path, self.pattern = session, path, pattern
        original = b"" if pattern == "create" else os.urandom(6 * MIB if pattern == "overwrite" else 5000)
        if original:
            session.write_file(path, original)
        self.expected = bytearray(original)  # With all writes that were sent.
        self.flushed_states = [original]  # The last acknowledged one, and that of an unanswered flush.
        self.is_paused, self.may_lose_unflushed_writes = False, False
        self.answered_writes: list[tuple[int, bytes]] = []

    def run(self) -> None:
        try:
            self.write_batches()
        except SMBError:
            pass

    def write_batches(self) -> None:
        file = self.session.open_file(self.path, disposition=OPEN_IF)
        offset = len(self.expected) if "append" in self.pattern else 0
        if self.pattern == "preallocate":
            self.expected.extend(bytes(MAXIMUM_FILE_BYTES - len(self.expected)))
            file.set_size(MAXIMUM_FILE_BYTES)
        while offset < MAXIMUM_FILE_BYTES and not self.is_paused:
            batch = []
            for size in random.choices(WRITE_SIZES, k=6):
                batch.append((offset, os.urandom(size)))
                self.expected[offset:offset + size] = batch[-1][1]
                offset += size
            if self.pattern != "append":
                random.shuffle(batch)
            requests, failure = [file.send_write(block, start) for start, block in batch], None
            for write, request in zip(batch, requests):
                try:
                    request.get_result(timeout_seconds=1 if failure else 30)
                    self.answered_writes.append(write)
                except SMBError as error:
                    failure = error
            if failure:
                raise failure
            if random.random() < 0.2:
                self.flushed_states.append(bytes(self.expected))
                file.flush()
                del self.flushed_states[:-1]

    def list_violations(self, tree: dict[str, bytes]) -> list[str]:
        name, violations = os.path.basename(self.path), []
        head = tree.get(name, b"")
        files = [content for other, content in tree.items() if other == name or other.startswith(name.removesuffix(".dgn") + " (")]
        is_extension = self.pattern not in ("overwrite", "preallocate") and len(head) >= len(self.flushed_states[0]) and self.expected.startswith(head)
        if head not in self.flushed_states and not is_extension:
            violations.append(f"{self.path}: the head of {len(head)} bytes is no flushed state ({[len(state) for state in self.flushed_states]}) and no contiguous extension")
        lost = [(start, len(block)) for start, block in self.answered_writes if not any(content[start:start + len(block)] == block for content in files)]
        if lost and not self.may_lose_unflushed_writes:
            violations.append(f"{self.path}: the answered writes (offset, length) {lost[:5]} are in none of the files of {[len(content) for content in files]} bytes")
        return violations


def inject_fault(cluster: Cluster, fault: str, primary: str, standby: str) -> None:
    if fault == "pause":
        cluster.run_dev("pause", primary)
        cluster.wait_for_status(0, "primary", standby)
        cluster.run_dev("resume", primary)
        return
    stopped_nodes = [primary] if fault == "kill" else [primary, standby]
    for node in stopped_nodes if fault.startswith("kill-both") else [primary]:
        cluster.run_dev("kill", node)
    if fault == "kill":
        cluster.wait_serving(0, primary)
    for node in stopped_nodes:
        cluster.run_dev("start", node, "--no-wait")


def run_round(cluster: Cluster, directory: str, fault: str) -> list[Writer]:
    status = cluster.get_office_status(0)
    cluster.connect_user(0, "alice").make_directory(directory)
    writers = [Writer(cluster.connect_user(0, "alice"), f"{directory}/{pattern}.dgn", pattern) for pattern in PATTERNS]
    cluster.wait_committed()
    if fault.endswith("without-standby"):
        cluster.run_dev("kill", status["standby"])
        require_condition(cluster.wait_for_mode("write-through"), "office0 does not serve without its standby")
    for writer in writers:
        writer.start()
    answer_count = random.randrange(10, 90)
    if not wait_until(lambda: sum(len(writer.answered_writes) for writer in writers) >= answer_count, 90, 0.005):
        raise SetupError(f"fewer than {answer_count} writes were answered in 90 s")
    for writer in writers:
        writer.is_paused, writer.may_lose_unflushed_writes = fault == "kill-both-after-pause", fault == "kill-both"
    if fault == "kill-both-after-pause":
        for writer in writers:
            writer.join()
        time.sleep(5)  # The filers store unflushed writes after a second.
    if fault.startswith("disconnect"):
        for writer in writers:
            writer.session.connection.disconnect()
        if fault.endswith("without-standby"):
            cluster.run_dev("start", status["standby"])
    else:
        inject_fault(cluster, fault, status["primary"], status["standby"])
    for writer in writers:
        writer.join()
        writer.session.connection.disconnect()
    cluster.wait_serving(0)
    cluster.wait_paired(0)
    return writers


def check_writes(cluster: Cluster) -> list[str]:
    writers = []
    for index in range(ROUND_COUNT):
        fault = FAULTS[index % len(FAULTS)]
        writers += run_round(cluster, f"{fault}-{index}", fault)

    def list_violations() -> list[str]:
        cluster.wait_committed(180)
        violations = []
        for directory, group in itertools.groupby(writers, lambda writer: os.path.dirname(writer.path)):
            tree = cluster.read_tree(0, directory)
            violations += [violation for writer in group for violation in writer.list_violations(tree)]
        return violations

    time.sleep(35)  # A recovery copy can appear 30 s after a failover.
    print("answered writes:", sum(len(writer.answered_writes) for writer in writers))
    return list_violations()


run_scenario(check_writes, "--smb", "--offices", "1", "--link-rate", "1Gbit")
