"""`backup create` must succeed if the repository answers PUT requests with 503 SlowDown for 10 s.

Amazon S3 does that while it scales a new prefix, and expects clients to back off and retry. The SDK makes only three attempts.
With --control the mock service does not throttle.
"""

import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from harness.checks import IS_CONTROL
from harness.cluster import run_scenario

THROTTLE_SECONDS = 0 if IS_CONTROL else 10


class MockS3Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    objects, throttle_deadline = {}, None

    def log_message(self, *_):
        pass

    def send_body(self, status, body=b"", headers=()):
        self.send_response(status)
        for name, value in (("Content-Length", len(body)), *headers):
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def send_error_code(self, status, code):
        self.send_body(status, f"<Error><Code>{code}</Code></Error>".encode())

    def get_key(self):
        return unquote(urlsplit(self.path).path).removeprefix("/backups").lstrip("/")

    def do_PUT(self):
        key, data = self.get_key(), self.rfile.read(int(self.headers["Content-Length"]))
        if "objects/packs/" in key:
            MockS3Handler.throttle_deadline = self.throttle_deadline or time.monotonic() + THROTTLE_SECONDS
            if time.monotonic() < self.throttle_deadline:
                return self.send_error_code(503, "SlowDown")
        if self.headers["If-None-Match"] and key in self.objects:
            return self.send_error_code(412, "PreconditionFailed")
        self.objects[key] = data
        return self.send_body(200)

    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        if "list-type" in query:
            keys = [key for key in sorted(self.objects) if key.startswith(query.get("prefix", "")) and key > query.get("start-after", "")]
            entries = "".join(f"<Contents><Key>{key}</Key><Size>{len(self.objects[key])}</Size></Contents>" for key in keys)
            return self.send_body(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
        if (data := self.objects.get(self.get_key())) is None:
            return self.send_error_code(404, "NoSuchKey")
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return self.send_body(206, data[first:last + 1], [("Content-Range", f"bytes {first}-{min(last, len(data) - 1)}/{len(data)}")])


def check_backup(cluster):
    server = ThreadingHTTPServer(("127.0.0.1", 0), MockS3Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    credentials_path = cluster.work_directory / "backup.toml"
    credentials_path.write_text("access_key_id = 'test'\nsecret_access_key = 'test'\n")
    credentials_path.chmod(0o600)
    (cluster.get_mount(0) / "plan.dwg").write_bytes(os.urandom(100_000))
    cluster.wait_committed()
    repository = f"s3://backups/first?endpoint=http://127.0.0.1:{server.server_port}&credentials_file={credentials_path}"
    start_time = time.monotonic()
    result = cluster.run_on_node("hub0", "backup", "create", repository, check=False, timeout_seconds=120)
    print(f"exit status {result.returncode} after {time.monotonic() - start_time:.1f} s: {(result.stdout + result.stderr).strip()}")
    return result.returncode != 0


run_scenario(check_backup)
