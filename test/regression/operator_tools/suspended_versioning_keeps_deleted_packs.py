"""Garbage collection frees nothing of the packs that were written before a MinIO bucket's versioning was suspended (docs/object-store.md).

Their versions stay behind delete markers, while the hub logs the bytes as freed.
The environment variable MINIO names the MinIO program; the default is "minio". With --control versioning stays enabled.
"""

import hashlib
import hmac
import http.client
import os
import re
import socket
import subprocess
import time

from harness.checks import IS_CONTROL, capture_error, require_condition, wait_until
from harness.cluster import run_scenario
from harness.files import MIB, write_file
from harness.processes import run_process

ACCESS_KEY, SECRET_KEY = "test-user", "test-password"
MINIO = os.environ.get("MINIO") or "minio"
RETENTION_FLAGS = ("--history-retention", "1s", "--history-min-versions", "0", "--collection-interval", "10s")


def send_request(port, method, query="", body=b""):
    """Sends a request for the bucket with Signature Version 4, and returns the HTTP status and the body."""
    timestamp, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = {"host": f"127.0.0.1:{port}", "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    header_names, scope = ";".join(headers), f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    request = "\n".join([method, "/objects", query, *(f"{name}:{value}" for name, value in headers.items()), "", header_names, body_hash])
    signature = f"AWS4{SECRET_KEY}".encode()
    for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"):
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={header_names}, Signature={signature.hex()}"
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    connection.request(method, f"/objects?{query}", body, headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


def set_versioning(port, status):
    body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode()
    require_condition(send_request(port, "PUT", "versioning=", body)[0] == 200, f"MinIO has refused the versioning status {status}")


def measure_stored_bytes(port):
    return sum(map(int, re.findall(r"<Size>(\d+)</Size>", send_request(port, "GET", "versions=")[1])))


def measure_freed_bytes(cluster):
    return sum(map(int, re.findall(r"freed_bytes=(\d+)", cluster.read_log("hub0"))))


def check_collection(cluster, port):
    require_condition(wait_until(lambda: capture_error(send_request, port, "PUT")[0] == 200, 30), "no bucket after 30 s")
    set_versioning(port, "Enabled")
    credentials_path = cluster.work_directory / "store.toml"
    credentials_path.write_text(f"access_key_id = '{ACCESS_KEY}'\nsecret_access_key = '{SECRET_KEY}'\n")
    credentials_path.chmod(0o600)
    cluster.start("--offices", "1", *RETENTION_FLAGS, "--object-store", f"s3://objects/firm?endpoint=http://127.0.0.1:{port}&credentials_file={credentials_path}")
    path = cluster.get_mount(0) / "scan.e57"
    write_file(path, os.urandom(16 * MIB))
    cluster.wait_committed()
    if not IS_CONTROL:
        set_versioning(port, "Suspended")
    path.unlink()
    cluster.wait_committed()
    require_condition(wait_until(lambda: measure_freed_bytes(cluster) >= 16 * MIB, 100, 1), "the hub has not collected the file after 100 s")
    stored_bytes = measure_stored_bytes(port)
    print(f"the hub has logged {measure_freed_bytes(cluster)} freed bytes; the bucket's versions have {stored_bytes} bytes")
    return stored_bytes > 8 * MIB


def check_with_minio(cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    environment = os.environ | {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_UPDATE": "off",
                                "MINIO_BROWSER": "off", "HOME": str(cluster.work_directory)}
    command = [MINIO, "server", "--quiet", "--address", f"127.0.0.1:{port}", cluster.work_directory / "minio"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as minio:
        try:
            is_bound = wait_until(lambda: f"pid={minio.pid}," in run_process(["ss", "-ltnp", f"sport = :{port}"]).stdout, 30)
            require_condition(is_bound, f"MinIO does not listen on port {port} after 30 s")
            return check_collection(cluster, port)
        finally:
            cluster.run_dev("down", check=False)
            minio.kill()


run_scenario(check_with_minio, starts_cluster=False)
