"""One bit flips in a file of the standby's credentials. Its start must fail with an error that names the cause, and the
manual's repair must re-form the pair. --control omits the flips."""

import ssl

from harness.checks import IS_CONTROL, require_condition, wait_until
from harness.cluster import run_scenario

ED25519_KEY_PREFIX = bytes.fromhex("06032b6570032100")


def flip_authority_key(text):
    encoded = bytearray(ssl.PEM_cert_to_DER_cert(text))
    encoded[encoded.index(ED25519_KEY_PREFIX) + len(ED25519_KEY_PREFIX)] ^= 1
    return ssl.DER_cert_to_PEM_cert(bytes(encoded))


def flip_first_character(text):
    return chr(ord(text[0]) ^ 1) + text[1:]


def check_start_errors(cluster):
    standby = cluster.get_office_status()["standby"]
    directory = cluster.get_config_path(standby).parent / "credentials"
    require_condition(wait_until((directory / "deployment-id").exists, 30), "the standby has no deployment-id after 30 s")
    require_condition(wait_until((cluster.get_data_directory(standby) / "deployment-id").exists, 30), "its data directory is unbound after 30 s")
    is_misreported = False
    for name, flip_bit, expected in (("authority.crt", flip_authority_key, "authority.crt"), ("deployment-id", flip_first_character, "keep the data")):
        cluster.run_dev("kill", standby)
        cluster.wait_for_status(0, "paired", False)
        if not IS_CONTROL:
            (directory / "deployment-id.copy").unlink(missing_ok=True)  # as in credentials from an earlier release
            (directory / name).write_text(flip_bit((directory / name).read_text()))
            cluster.run_dev("start", standby, "--no-wait", check=False)
            require_condition(wait_until(lambda: cluster.get_node_status(standby)["state"] == "crashed", 60), f"the standby runs with a damaged {name}")
            error = cluster.get_node_status(standby)["exit_error"]
            print(name, error)
            is_misreported |= expected not in error
        token = cluster.run_on_node("hub0", "token", "create", standby, "--office", "office0").stdout
        cluster.run_on_node(standby, "join", input_text=token)
        cluster.restart_node(0, standby)
    return is_misreported


run_scenario(check_start_errors)
