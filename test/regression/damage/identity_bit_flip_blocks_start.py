"""One bit flips in the file that names the owner of the standby's data directory. The pair must re-form. --control omits the flip."""

from harness.checks import IS_CONTROL, wait_until
from harness.cluster import run_scenario


def check_restart(cluster):
    standby = cluster.get_office_status()["standby"]
    cluster.run_dev("kill", standby)
    cluster.wait_for_status(0, "paired", False)
    path = next(path for path in cluster.get_data_directory(standby).iterdir() if path.is_file() and b"edge node" in path.read_bytes())
    content = bytearray(path.read_bytes())
    content[content.index(b"node")] ^= 0 if IS_CONTROL else 4
    path.write_bytes(content)
    for _ in range(3):
        cluster.run_dev("start", standby, "--no-wait", check=False)
        if wait_until(lambda: cluster.get_office_status()["paired"], 6):
            return False
    print(path.name, cluster.get_node_status(standby)["exit_error"])
    return True


run_scenario(check_restart)
