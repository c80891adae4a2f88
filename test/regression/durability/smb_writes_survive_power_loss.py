"""SMB clients append and overwrite without a flush while filers lose their power, and with it all that they have not fsynced.

After the loss of one filer, each answered write must be in the file or a copy. After that of both, only the flushed ones must.
An appending client that reconnects and continues must either fail, or leave no hole. With --control the filers stop in order.
"""

import fcntl
import itertools
import os
import random
import signal
import struct
import threading

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario
from harness.processes import run_process
from harness.smb import retry_while_refused
from harness.smb2client import SMBError

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
FAULTS = ("primary", "both", "standby-then-primary", "survivor", "replaced-survivor")
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", len(FAULTS)))
WRITE_SIZES = {"small": (1, 700, 4096), "large": (4096, 100_000, 1 << 20)}
MAXIMUM_FILE_BYTES = 12 << 20


class Writer(threading.Thread):
    """Writes a file in sequence, from the end of its saved contents or from its start."""

    def __init__(self, cluster, path, sizes, is_append):
        super().__init__()
        self.session, self.path, self.sizes, self.is_append = cluster.connect_user(0, "alice"), path, sizes, is_append
        self.original = os.urandom(5000)
        self.session.write_file(path, self.original)
        self.answered, self.write_count, self.is_paused = bytearray(self.original if is_append else b""), 0, False

    def run(self):
        try:
            file = self.session.open_file(self.path)
            while len(self.answered) < MAXIMUM_FILE_BYTES and not self.is_paused:
                block = os.urandom(random.choice(self.sizes))
                file.send_write(block, len(self.answered)).get_result(timeout_seconds=30)
                self.answered += block
                self.write_count += 1
        except SMBError:
            pass

    def continue_save(self, cluster):
        """Does what a client does after a reconnection, and returns whether that has succeeded."""
        session = cluster.connect_user(0, "alice")
        try:
            with retry_while_refused(lambda: session.open_file(self.path), 3) as file:
                file.write(b"continued", len(self.answered))
                file.flush()
            return True
        except SMBError:
            return False

    def list_violations(self, files, must_keep_writes, has_continued):
        stem = os.path.basename(self.path).removesuffix(".dgn")
        head, contents = files[f"{stem}.dgn"], [content for name, content in files.items() if name.startswith(stem)]
        sizes = f"{len(self.answered)} bytes were answered, and the files have {[len(content) for content in contents]}"
        if has_continued and not head.startswith(self.answered + b"continued"):
            return [f"{self.path}: the client has continued over a hole; {sizes}"]
        is_extension = self.is_append and head.startswith(self.original) and self.answered.startswith(head[:len(self.answered)])
        if head != self.original and not is_extension:
            return [f"{self.path}: the head is neither the saved contents nor an extension of them; {sizes}"]
        return [f"{self.path}: answered writes are lost; {sizes}"] * (must_keep_writes and not any(content.startswith(self.answered) for content in contents))


def mount_disk(cluster, node):
    run_process(["mount", "-o", "loop", cluster.work_directory / f"{node}.img", cluster.get_data_directory(node)])


def create_disk(cluster, node):
    cluster.get_data_directory(node).mkdir(parents=True)
    run_process(["mkfs.ext4", "-q", "-E", "nodiscard", cluster.work_directory / f"{node}.img", "4G"])
    mount_disk(cluster, node)
    cluster.disk_mounts.append(cluster.get_data_directory(node))
    (cluster.get_data_directory(node) / "lost+found").rmdir()
    cluster.get_data_directory(node).chmod(0o700)


def cut_power(cluster, *nodes):
    if IS_CONTROL:
        process_ids = [cluster.get_node_status(node)["process_id"] for node in nodes]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGTERM)
        require_condition(wait_until(lambda: not any(os.path.exists(f"/proc/{process_id}") for process_id in process_ids), 60), "a filer still runs")
        return
    for process_id in [cluster.get_node_status(node)["process_id"] for node in nodes]:
        os.kill(process_id, signal.SIGSTOP)
    for node in nodes:
        descriptor = os.open(cluster.get_data_directory(node), os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    for node in nodes:
        cluster.run_dev("kill", node)
        is_unmounted = wait_until(lambda: run_process(["umount", cluster.get_data_directory(node)], check=False).returncode == 0, 30)
        require_condition(is_unmounted, f"the disk of {node} is busy")
        image = cluster.work_directory / f"{node}.img"  # Another mount namespace can keep the stopped file system, so a copy replaces it.
        run_process(["cp", "--sparse=always", image, f"{image}.new"])
        os.rename(f"{image}.new", image)
        mount_disk(cluster, node)


def stop_standby(cluster, standby):
    cut_power(cluster, standby)
    require_condition(cluster.wait_for_mode("write-through"), "office0 does not serve without its standby")


def run_round(cluster, directory, fault):
    """Returns each writer, and whether it has continued its save."""
    cluster.wait_paired(0)
    primary, standby = (cluster.get_office_status(0)[role] for role in ("primary", "standby"))
    cluster.connect_user(0, "alice").make_directory(directory)
    writers = [
        Writer(cluster, f"{directory}/{size}-{'append' if is_append else 'overwrite'}.dgn", WRITE_SIZES[size], is_append)
        for size, is_append in itertools.product(WRITE_SIZES, (True, False))
    ]
    cluster.wait_committed()
    if fault.endswith("survivor"):
        stop_standby(cluster, standby)
    for writer in writers:
        writer.start()
    write_count = random.randrange(3, 10)
    require_condition(wait_until(lambda: all(writer.write_count >= write_count for writer in writers), 60, 0.002), "a client is not writing")
    if fault == "standby-then-primary":
        for writer in writers:
            writer.is_paused = True
            writer.join()
        stop_standby(cluster, standby)
        cluster.connect_user(0, "alice").write_file(f"{directory}/later.txt", b"saved")
    cut_power(cluster, *([primary, standby] if fault == "both" else [primary]))
    for writer in writers:
        writer.join()
        writer.session.connection.disconnect()
    first_nodes = {"primary": [], "both": [primary, standby], "replaced-survivor": [standby]}.get(fault, [primary])
    for node in first_nodes:
        cluster.run_dev("start", node, "--no-wait")
    cluster.wait_serving(0, None if primary in first_nodes else primary)
    outcomes = [(writer, writer.continue_save(cluster)) for writer in writers]
    for node in {primary, standby} - set(first_nodes) - ({standby} if fault == "primary" else set()):
        cluster.run_dev("start", node, "--no-wait")
    return outcomes


def check_power_losses(cluster):
    for node in ("office0-a", "office0-b"):
        create_disk(cluster, node)
    cluster.start("--smb", "--offices", "1", "--link-rate", "1Gbit", "--cache-size", "256MiB")
    rounds = [(f"{fault}-{index}", fault) for index, fault in zip(range(ROUND_COUNT), itertools.cycle(FAULTS))]
    outcomes, violations = {directory: run_round(cluster, directory, fault) for directory, fault in rounds}, []
    cluster.wait_paired(0)
    cluster.wait_committed(120)
    for directory, fault in rounds:
        files = cluster.read_tree(0, directory)
        print(directory, {os.path.basename(writer.path): (writer.write_count, has_continued) for writer, has_continued in outcomes[directory]}, len(files))
        for writer, has_continued in outcomes[directory]:
            violations += writer.list_violations(files, fault != "both" or IS_CONTROL, has_continued)
            is_reported = any(writer.path in line for node in ("office0-a", "office0-b") for line in cluster.search_log(node, "may lack the last unflushed"))
            violations += [f"{writer.path}: no filer has logged the loss"] * (not is_reported and bool(writer.list_violations(files, True, has_continued)))
            must_continue = writer.is_append and fault in ("primary", "standby-then-primary", "survivor") and not IS_CONTROL
            violations += [f"{writer.path}: the client cannot continue its appends"] * (must_continue and not has_continued)
    return violations


run_scenario(check_power_losses, starts_cluster=False)
