"""A backup in a bucket with S3 Object Lock must be restorable after any PUT.

Object Lock protects versions, and allows a PUT to add a newer version or a new key.
The environment variable MINIO names the MinIO program; the default is "minio". With --control there are no such PUTs.
"""

import base64
import hashlib
import hmac
import http.client
import os
import socket
import subprocess
import time

from harness.checks import IS_CONTROL, capture_error, require_condition, wait_until
from harness.cluster import run_scenario

ACCESS_KEY, SECRET_KEY = "test-user", "test-password"
LOCK_CONFIGURATION = (b"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"
                      b"<Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>")


def send_put(port, path, query="", body=b"", extra_headers=()):
    """Sends a PUT request with Signature Version 4, and returns the HTTP status."""
    timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = dict(sorted([("host", f"127.0.0.1:{port}"), ("x-amz-date", timestamp), ("x-amz-content-sha256", body_hash),
                           ("content-md5", base64.b64encode(hashlib.md5(body).digest()).decode()), *extra_headers]))
    header_names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    request = "\n".join(["PUT", path, query, *(f"{name}:{value}" for name, value in headers.items()), "", header_names, body_hash])
    signature = f"AWS4{SECRET_KEY}".encode()
    for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"):
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={header_names}, Signature={signature.hex()}"
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    connection.request("PUT", f"{path}?{query}", body, headers)
    return connection.getresponse().status


def check_restore(cluster, port):
    lock_header = [("x-amz-bucket-object-lock-enabled", "true")]
    require_condition(wait_until(lambda: capture_error(send_put, port, "/backups", extra_headers=lock_header) == 200, 30), "no bucket after 30 s")
    require_condition(send_put(port, "/backups", "object-lock=", LOCK_CONFIGURATION) == 200, "MinIO has refused the default retention")
    credentials_path = cluster.work_directory / "backup.toml"
    credentials_path.write_text(f"access_key_id = '{ACCESS_KEY}'\nsecret_access_key = '{SECRET_KEY}'\n")
    credentials_path.chmod(0o600)
    (cluster.get_mount(0) / "plan.dwg").write_bytes(os.urandom(100_000))
    cluster.wait_committed()
    repository = f"s3://backups/first?endpoint=http://127.0.0.1:{port}&credentials_file={credentials_path}"
    backup_id = cluster.run_on_node("hub0", "backup", "create", repository).stdout.split()[0]
    if not IS_CONTROL:
        for key in (f"backups/{backup_id}", f"indexes/{backup_id}/000000000", "key-check", "restores/text", f"restores/{2**64 - 1}"):
            require_condition(send_put(port, f"/backups/first/{key}", body=bytes(100)) == 200, f"MinIO has refused the PUT to {key}")
    result = cluster.run_program("backup", "restore", repository, backup_id, "--object-store", cluster.work_directory / "restored",
                                 input_text=cluster.read_bucket_key(), check=False)
    print(f"restore: exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
    return result.returncode != 0


def check_with_minio(cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    environment = os.environ | {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_UPDATE": "off",
                                "MINIO_BROWSER": "off", "HOME": str(cluster.work_directory)}
    command = [os.environ.get("MINIO", "minio"), "server", "--quiet", "--address", f"127.0.0.1:{port}", cluster.work_directory / "minio"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as minio:
        try:
            return check_restore(cluster, port)
        finally:
            minio.kill()


run_scenario(check_with_minio)
