"""After "Restore a backup", only a partial save of a lost, uncached version may be lost (docs/recovery.md).

One user changes 4 bytes of such a model.rvt, and rewrites all of model.txt. model.txt must commit, and model.rvt must be
writable again for step 5. With --control the backup has the large version of model.rvt.
"""

import os
import subprocess
import time

from harness.checks import IS_CONTROL, run_script, wait_until
from harness.cluster import RECOVERY_FLAGS, start_cluster
from harness.files import write_file
from harness.processes import format_result

OPEN_TIMEOUT_SECONDS = 25


def check_saves():
    violations = []
    with start_cluster(*RECOVERY_FLAGS, "--cache-size", "16MiB") as cluster:
        mount, other_mount = cluster.get_mount("office0"), cluster.get_mount("office1")
        write_file(mount / "model.rvt", b"first version")
        write_file(mount / "model.txt", b"first version")
        cluster.wait_committed()
        backup_id = cluster.create_backup()
        write_file(other_mount / "model.rvt", os.urandom(48 << 20))
        cluster.wait_committed()
        if IS_CONTROL:
            backup_id = cluster.create_backup()
        time.sleep(12)  # the archive confirms these commits, so the filers will not resend them

        expected = os.urandom(50_000)
        with open(mount / "model.rvt", "r+b", buffering=0) as model, open(mount / "model.txt", "r+b", buffering=0) as notes:
            model.read(4096)
            notes.read()
            cluster.stop_hub()
            for file, data in ((model, b"edit"), (notes, expected)):
                file.seek(0)
                file.write(data)
                os.fsync(file.fileno())
        cluster.restore_backup(backup_id)

        def is_committed():
            return any(path.read_bytes() == expected for path in other_mount.rglob("*.txt"))

        if not wait_until(is_committed, 45, 1):
            violations.append("45 s after the restore, the complete save of model.txt is neither the head nor a conflict copy")
        for office in ("office0", "office1"):
            command = ["timeout", str(OPEN_TIMEOUT_SECONDS), "sh", "-c", 'echo copied back > "$0"', cluster.get_mount(office) / "model.rvt"]
            result = subprocess.run(command, capture_output=True, text=True)
            print(f"overwrite of model.rvt in {office}:", format_result(result))
            if result.returncode == 124:
                violations.append(f"a write-open of model.rvt in {office} did not return within {OPEN_TIMEOUT_SECONDS} s")
            time.sleep(1)
        print(cluster.run_in_office("office0", "status").stdout)
        print(*[line[:260] for line in cluster.read_log("office0-a").splitlines() if "level=ERROR" in line][-1:])
    return violations


run_script(check_saves)
