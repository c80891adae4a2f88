"""A minimal SMB 2.1 client (NTLMv2, signing, leases) that uses only the standard library."""

import hmac
import os
import queue
import socket
import struct
import threading
import time

NEGOTIATE, SESSION_SETUP, LOGOFF, TREE_CONNECT, TREE_DISCONNECT, CREATE, CLOSE, FLUSH, READ, WRITE, LOCK, IOCTL = range(12)
QUERY_DIRECTORY, CHANGE_NOTIFY, QUERY_INFO, SET_INFO, OPLOCK_BREAK = range(14, 19)
SUPERSEDE, OPEN, CREATE_NEW, OPEN_IF, OVERWRITE, OVERWRITE_IF = range(6)
ACCESS_READ, ACCESS_WRITE, ACCESS_DELETE = 0x120089, 0x120116, 0x10000
ACCESS_READ_WRITE = ACCESS_READ | ACCESS_WRITE
ACCESS_READ_ATTRIBUTES, ACCESS_WRITE_ATTRIBUTES, ACCESS_READ_CONTROL, ACCESS_WRITE_DAC = 0x80, 0x100, 0x20000, 0x40000
ACCESS_ALL = 0x1F01FF
SHARE_READ, SHARE_WRITE, SHARE_DELETE, SHARE_ALL = 1, 2, 4, 7
OPTION_DIRECTORY, OPTION_WRITE_THROUGH, OPTION_DELETE_ON_CLOSE = 1, 2, 0x1000
STATUS_NAMES = {
    0x80000006: "NO_MORE_FILES", 0xC0000008: "INVALID_HANDLE", 0xC000000D: "INVALID_PARAMETER", 0xC000000F: "NO_SUCH_FILE",
    0xC0000011: "END_OF_FILE", 0xC0000016: "MORE_PROCESSING_REQUIRED", 0xC0000022: "ACCESS_DENIED", 0xC0000033: "OBJECT_NAME_INVALID",
    0xC0000034: "OBJECT_NAME_NOT_FOUND", 0xC0000035: "OBJECT_NAME_COLLISION", 0xC000003A: "OBJECT_PATH_NOT_FOUND",
    0xC0000043: "SHARING_VIOLATION", 0xC0000054: "FILE_LOCK_CONFLICT", 0xC0000055: "LOCK_NOT_GRANTED", 0xC0000056: "DELETE_PENDING",
    0xC000007F: "DISK_FULL", 0xC00000A2: "MEDIA_WRITE_PROTECTED", 0xC00000BB: "NOT_SUPPORTED", 0xC00000BF: "NETWORK_BUSY",
    0xC0000101: "DIRECTORY_NOT_EMPTY", 0xC0000128: "FILE_CLOSED", 0xC0000185: "IO_DEVICE_ERROR", 0xC000023D: "HOST_UNREACHABLE",
    0xC0000241: "CONNECTION_ABORTED", 0xC0000225: "NOT_FOUND", 0xC0000001: "UNSUCCESSFUL", 0xC00000E5: "INTERNAL_ERROR",
    0x0000010C: "NOTIFY_ENUM_DIR",
}
EVERYONE_SID = "S-1-1-0"


class SMBError(Exception):
    def __init__(self, status):
        self.name = status if isinstance(status, str) else STATUS_NAMES.get(status, hex(status))
        super().__init__(self.name)


def compute_md4(data):
    def rotate_left(value, count):
        value &= 0xFFFFFFFF
        return (value << count | value >> 32 - count) & 0xFFFFFFFF

    message = data + b"\x80" + bytes((55 - len(data)) % 64) + struct.pack("<Q", len(data) * 8)
    state = [0x67452301, 0xEFCDAB89, 0x98BADCFE, 0x10325476]
    rounds = [
        (lambda x, y, z: x & y | ~x & z, range(16), (3, 7, 11, 19), 0),
        (lambda x, y, z: x & y | x & z | y & z, [index // 4 + index % 4 * 4 for index in range(16)], (3, 5, 9, 13), 0x5A827999),
        (lambda x, y, z: x ^ y ^ z, (0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15), (3, 9, 11, 15), 0x6ED9EBA1),
    ]
    for offset in range(0, len(message), 64):
        words = struct.unpack_from("<16I", message, offset)
        a, b, c, d = state
        for function, order, shifts, constant in rounds:
            for step, index in enumerate(order):
                a, b, c, d = d, rotate_left(a + function(b, c, d) + words[index] + constant, shifts[step % 4]), b, c
        state = [old + new & 0xFFFFFFFF for old, new in zip(state, (a, b, c, d))]
    return struct.pack("<4I", *state)


def encode_name(name):
    return name.replace("/", "\\").encode("utf-16le")


def encode_sid(sid):
    parts = [int(part) for part in sid.split("-")[2:]]
    return bytes([1, len(parts) - 1]) + parts[0].to_bytes(6, "big") + struct.pack(f"<{len(parts) - 1}I", *parts[1:])


def decode_sid(data):
    return "S-1-" + "-".join(map(str, [int.from_bytes(data[2:8], "big"), *struct.unpack_from(f"<{data[1]}I", data, 8)]))


def encode_dacl(entries):
    """entries has tuples of (type, flags, access_mask, sid). The DACL is protected from inheritance."""
    aces = b"".join(struct.pack("<BBHI", kind, flags, 8 + len(encode_sid(sid)), mask) + encode_sid(sid) for kind, flags, mask, sid in entries)
    return struct.pack("<BBHIIII", 1, 0, 0x9004, 0, 0, 0, 20) + struct.pack("<BBHHH", 2, 0, 8 + len(aces), len(entries), 0) + aces


class Connection:
    """One TCP connection. A reader thread matches responses to requests and acknowledges lease breaks."""

    def __init__(self, port, client_guid=None, timeout_seconds=90):
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.timeout_seconds, self.client_guid = timeout_seconds, client_guid or os.urandom(16)
        self.mutex, self.next_message_id, self.pending, self.is_closed = threading.Lock(), 0, {}, False
        self.lease_states, self.lease_sessions = {}, {}
        threading.Thread(target=self.read_responses, daemon=True).start()
        self.send_request(NEGOTIATE, struct.pack("<HHHHI16sQH", 36, 1, 2, 0, 0, self.client_guid, 0, 0x210)).get_result()

    def read_responses(self):
        stream = self.socket.makefile("rb")
        try:
            while len(prefix := stream.read(4)) == 4:
                packet = stream.read(int.from_bytes(prefix, "big"))
                status, _, _, flags, _, message_id = struct.unpack_from("<IHHIIQ", packet, 8)
                if message_id == 2**64 - 1:
                    self.handle_lease_break(packet[64:])
                elif not (status == 0x103 and flags & 2):
                    self.pending.pop(message_id).put((status, packet))
        except (OSError, struct.error, SMBError):
            pass
        stream.close()
        with self.mutex:
            self.is_closed = True
            for responses in self.pending.values():
                responses.put(("DISCONNECTED", b""))

    def handle_lease_break(self, body):
        _, _, flags, key, _, state = struct.unpack_from("<HHI16sII", body)
        self.lease_states[key] = state
        if flags & 1:
            self.send_request(OPLOCK_BREAK, struct.pack("<HHI16sIQ", 36, 0, 0, key, state, 0), self.lease_sessions[key])

    def send_request(self, command, body, session=None, payload_bytes=1):
        charge, responses = (max(payload_bytes, 1) - 1) // 65536 + 1, queue.Queue()
        key, session_id, tree_id = (session.key, session.session_id, session.tree_id) if session else (None, 0, 0)
        with self.mutex:
            if self.is_closed:
                raise SMBError("DISCONNECTED")
            packet = struct.pack("<4sHHIHHIIQIIQ16x", b"\xfeSMB", 64, charge, 0, command, 512, 8 if key else 0, 0,
                                 self.next_message_id, 0, tree_id, session_id) + body
            if key:
                packet = packet[:48] + hmac.digest(key, packet, "sha256")[:16] + packet[64:]
            self.pending[self.next_message_id] = responses
            self.next_message_id += charge
            try:
                self.socket.sendall(len(packet).to_bytes(4, "big") + packet)
            except OSError:
                raise SMBError("DISCONNECTED") from None
        return PendingRequest(responses, self.timeout_seconds)

    def disconnect(self):
        """Ends the TCP connection without closing any file."""
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        self.socket.close()


class PendingRequest:
    def __init__(self, responses, timeout_seconds):
        self.responses, self.timeout_seconds = responses, timeout_seconds

    def get_result(self, accepted_status=0, timeout_seconds=None):
        try:
            status, packet = self.responses.get(timeout=timeout_seconds or self.timeout_seconds)
        except queue.Empty:
            raise SMBError("TIMEOUT") from None
        if status not in (0, accepted_status):
            raise SMBError(status)
        return packet


class Session:
    """A logon and its tree connection."""

    def __init__(self, connection, user, password, share="projects", previous_session_id=0):
        self.connection, self.key, self.session_id, self.tree_id = connection, None, 0, 0
        flags = 0x20088215

        def send_token(token):
            body = struct.pack("<HBBIIHHQ", 25, 0, 2, 0, 0, 88, len(token), previous_session_id) + token
            return self.call(SESSION_SETUP, body, accepted_status=0xC0000016)

        packet = send_token(b"NTLMSSP\0" + struct.pack("<II16x", 1, flags))
        self.session_id, challenge = struct.unpack_from("<Q", packet, 40)[0], packet[packet.index(b"NTLMSSP\0"):]
        length, _, offset = struct.unpack_from("<HHI", challenge, 40)
        user_key = hmac.digest(compute_md4(password.encode("utf-16le")), user.upper().encode("utf-16le"), "md5")
        blob = struct.pack("<IIQ8sI", 0x101, 0, int((time.time() + 11644473600) * 1e7), os.urandom(8), 0) + challenge[offset:offset + length] + bytes(4)
        proof = hmac.digest(user_key, challenge[24:32] + blob, "md5")
        descriptors, payload = b"", b""
        for field in (bytes(24), proof + blob, b"", user.encode("utf-16le"), b"", b""):
            descriptors, payload = descriptors + struct.pack("<HHI", len(field), len(field), 64 + len(payload)), payload + field
        send_token(b"NTLMSSP\0" + struct.pack("<I", 3) + descriptors + struct.pack("<I", flags) + payload)
        self.key, path = hmac.digest(user_key, proof, "md5"), encode_name(f"//127.0.0.1/{share}")
        self.tree_id = struct.unpack_from("<I", self.call(TREE_CONNECT, struct.pack("<HHHH", 9, 0, 72, len(path)) + path), 36)[0]

    def call(self, command, body, payload_bytes=1, accepted_status=0):
        return self.connection.send_request(command, body, self, payload_bytes).get_result(accepted_status)

    def log_off(self):
        self.call(LOGOFF, struct.pack("<HH", 4, 0))

    def disconnect_tree(self):
        self.call(TREE_DISCONNECT, struct.pack("<HH", 4, 0))

    def open_file(self, path, access=ACCESS_READ_WRITE, share=SHARE_ALL, disposition=OPEN, options=0, attributes=0, lease_key=None, contexts=()):
        contexts, name, encoded = list(contexts), encode_name(path), b""
        if lease_key:
            contexts.append((b"RqLs", struct.pack("<16sIIQ", lease_key, 7, 0, 0)))
            self.connection.lease_sessions[lease_key] = self
        for index, (tag, data) in enumerate(contexts):
            padding = bytes(-len(data) % 8) if index + 1 < len(contexts) else b""
            next_offset = 24 + len(data + padding) if index + 1 < len(contexts) else 0
            encoded += struct.pack("<IHHHHI4s4x", next_offset, 16, 4, 0, 24, len(data), tag) + data + padding
        padded_name = name + bytes(-len(name) % 8 if name else 8)
        body = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0xFF if lease_key else 0, 2, 0, 0, access, attributes, share, disposition, options,
                           120, len(name), 120 + len(padded_name) if encoded else 0, len(encoded)) + padded_name + encoded
        packet = self.call(CREATE, body)
        if lease_key and (index := packet.find(lease_key)) >= 0:
            self.connection.lease_states[lease_key] = struct.unpack_from("<I", packet, index + 16)[0]
        return File(self, packet[64:])

    def read_file(self, path, **options):
        with self.open_file(path, ACCESS_READ, **options) as file:
            return file.read_all()

    def write_file(self, path, data, **options):
        with self.open_file(path, ACCESS_READ_WRITE, disposition=OVERWRITE_IF, **options) as file:
            file.write(data)

    def make_directory(self, path):
        self.open_file(path, ACCESS_READ, disposition=CREATE_NEW, options=OPTION_DIRECTORY).close()

    def delete_file(self, path):
        with self.open_file(path, ACCESS_DELETE | ACCESS_READ_ATTRIBUTES) as file:
            file.set_delete_on_close()

    def rename_file(self, path, new_path, replace_if_exists=False):
        with self.open_file(path, ACCESS_DELETE | ACCESS_READ_ATTRIBUTES) as file:
            file.rename(new_path, replace_if_exists)

    def set_dacl(self, path, entries):
        with self.open_file(path, ACCESS_WRITE_DAC | ACCESS_READ_CONTROL) as file:
            file.set_dacl(entries)

    def get_dacl(self, path):
        with self.open_file(path, ACCESS_READ_CONTROL) as file:
            return file.get_dacl()

    def list_directory(self, path, **options):
        """Returns a dictionary from name to (size, last write time, attributes)."""
        entries, pattern = {}, encode_name("*")
        with self.open_file(path, ACCESS_READ, options=OPTION_DIRECTORY, **options) as directory:
            while True:
                packet = self.call(QUERY_DIRECTORY, struct.pack("<HBBI16sHHI", 33, 1, 0, 0, directory.file_id, 96, 2, 65536) + pattern, accepted_status=0x80000006)
                if struct.unpack_from("<I", packet, 8)[0]:
                    return {name: entry for name, entry in entries.items() if name not in (".", "..")}
                offset, next_offset = struct.unpack_from("<H", packet, 66)[0], 1
                while next_offset:
                    next_offset, _, _, _, write_time, _, size, _, attributes, length = struct.unpack_from("<IIQQQQQQII", packet, offset)
                    entries[packet[offset + 64:offset + 64 + length].decode("utf-16le")] = (size, write_time, attributes)
                    offset += next_offset


class File:
    def __init__(self, session, body):
        self.session, self.file_id = session, body[64:80]
        self.action, _, _, self.write_time, _, _, self.size, self.attributes = struct.unpack_from("<IQQQQQQI", body, 4)

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        try:
            self.close()
        except SMBError:
            if error_type is None:
                raise

    def close(self):
        self.session.call(CLOSE, struct.pack("<HHI16s", 24, 0, 0, self.file_id))

    def flush(self):
        self.session.call(FLUSH, struct.pack("<HHI16s", 24, 0, 0, self.file_id))

    def read(self, offset, length):
        packet = self.session.call(READ, struct.pack("<HBBIQ16sIIIHHx", 49, 80, 0, length, offset, self.file_id, 0, 0, 0, 0, 0), length, 0xC0000011)
        return b"" if struct.unpack_from("<I", packet, 8)[0] else packet[packet[66]:][:struct.unpack_from("<I", packet, 68)[0]]

    def read_all(self):
        data = b""
        while block := self.read(len(data), 1 << 20):
            data += block
        return data

    def send_write(self, block, offset, flags=0):
        body = struct.pack("<HHIQ16sIIHHI", 49, 112, len(block), offset, self.file_id, 0, 0, 0, 0, flags) + block
        return self.session.connection.send_request(WRITE, body, self.session, len(block))

    def write(self, data, offset=0, flags=0):
        for start in range(0, len(data), 1 << 20):
            self.send_write(data[start:start + (1 << 20)], offset + start, flags).get_result()

    def set_info(self, info_class, data, info_type=1, additional=0):
        self.session.call(SET_INFO, struct.pack("<HBBIHHI16s", 33, info_type, info_class, len(data), 96, 0, additional, self.file_id) + data)

    def query_info(self, info_class, info_type=1, additional=0):
        packet = self.session.call(QUERY_INFO, struct.pack("<HBBIHHIII16sx", 41, info_type, info_class, 65536, 0, 0, 0, additional, 0, self.file_id))
        offset, length = struct.unpack_from("<HI", packet, 66)
        return packet[offset:offset + length]

    def get_write_time(self):
        return struct.unpack_from("<Q", self.query_info(4), 16)[0]

    def set_basic_info(self, write_time=0, attributes=0):
        self.set_info(4, struct.pack("<QQQQII", 0, 0, write_time, 0, attributes, 0))

    def set_size(self, size):
        self.set_info(20, struct.pack("<Q", size))

    def set_delete_on_close(self, is_set=True):
        self.set_info(13, bytes([is_set]))

    def rename(self, new_path, replace_if_exists=False):
        name = encode_name(new_path)
        self.set_info(10, struct.pack("<B7xQI", replace_if_exists, 0, len(name)) + name + bytes(4))

    def set_dacl(self, entries):
        self.set_info(0, encode_dacl(entries), 3, 4)

    def get_dacl(self):
        data, entries = self.query_info(0, 3, 4), []
        start = struct.unpack_from("<I", data, 16)[0]
        offset = start + 8
        for _ in range(struct.unpack_from("<H", data, start + 4)[0]):
            kind, flags, length, mask = struct.unpack_from("<BBHI", data, offset)
            entries.append((kind, flags, mask, decode_sid(data[offset + 8:])))
            offset += length
        return entries

    def lock_range(self, offset, length, flags=0x12):
        self.session.call(LOCK, struct.pack("<HHI16sQQII", 48, 1, 0, self.file_id, offset, length, flags, 0))

    def call_ioctl(self, code, data=b"", max_output_bytes=65536):
        body = struct.pack("<HHI16sIIIIIIII", 57, 0, code, self.file_id, 120 if data else 0, len(data), 0, 0, 0, max_output_bytes, 1, 0) + (data or b"\0")
        packet = self.session.call(IOCTL, body)
        offset, length = struct.unpack_from("<II", packet, 96)
        return packet[offset:offset + length]

    def copy_from(self, source, size):
        """Copies size bytes on the server, with FSCTL_SRV_COPYCHUNK_WRITE."""
        resume_key = source.call_ioctl(0x140078)[:24]
        for offset in range(0, size, 1 << 20):
            self.call_ioctl(0x1480F2, resume_key + struct.pack("<IIQQII", 1, 0, offset, offset, min(size - offset, 1 << 20), 0), 12)
