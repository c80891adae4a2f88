"""One Samba server on a local directory, without leasefs."""

import contextlib
import os
import pwd
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from harness.checks import require_condition, wait_until
from harness.smb2client import Connection, Session, compute_md4

CONFIGURATION = """[global]
server role = standalone server
passdb backend = smbpasswd:{directory}/smbpasswd
smb ports = {port}
interfaces = 127.0.0.1/8
bind interfaces only = yes
disable netbios = yes
load printers = no
disable spoolss = yes
private dir = {directory}
state directory = {directory}
cache directory = {directory}
lock directory = {directory}
pid directory = {directory}
ncalrpc dir = {directory}/ncalrpc
log file = {directory}/log
[projects]
path = {directory}/share
read only = no
{share_options}
"""


def is_listening(process_id, port):
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}") and row[3] == "0A"}
    with contextlib.suppress(OSError):
        return any(os.readlink(descriptor) in sockets for descriptor in Path(f"/proc/{process_id}/fd").iterdir())
    return False


@contextlib.contextmanager
def start_plain_samba(user="root", share_options=""):
    """Yields the share's directory, and a function that returns a session of the Unix account user on a new connection."""
    with tempfile.TemporaryDirectory(prefix="lfs") as name, socket.socket() as reservation:
        directory, password = Path(name), os.urandom(8).hex()
        # No outgoing connection gets the port of a bound socket. smbd can bind it too, since this one never listens.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        uid = pwd.getpwnam(user).pw_uid
        directory.chmod(0o711)
        (directory / "share").mkdir()
        os.chown(directory / "share", uid, -1)
        (directory / "smb.conf").write_text(CONFIGURATION.format(directory=directory, port=port, share_options=share_options))
        password_hash = compute_md4(password.encode("utf-16le")).hex().upper()
        (directory / "smbpasswd").write_text(f"{user}:{uid}:{'X' * 32}:{password_hash}:[UX         ]:LCT-{int(time.time()):08X}:\n")
        program = shutil.which("smbd", path=os.environ["PATH"] + ":/usr/sbin")
        command = [program, "--foreground", "--no-process-group", "--configfile", directory / "smb.conf", "--log-basename", directory]
        server = subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            require_condition(wait_until(lambda: is_listening(server.pid, port), 60), f"smbd does not listen on port {port} after 60 s")
            yield directory / "share", lambda: Session(Connection(port), user, password)
        finally:
            os.killpg(server.pid, signal.SIGKILL)
            server.wait()
