"""Two users of one office write a shared model's log while another office waits. All three stall for 40 s, and the third is refused.

Alice has the model open. Bob, in another office, opens eperms.dat and waits for her. Carol, in Alice's office, writes a line
to the log. Alice then writes her own line, and closes the model. On one Samba server each call returns at once.
Trigger: Carol's write. --control leaves it out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import IS_CONTROL, capture_status, require_condition
from harness.cluster import run_scenario
from harness.models import CLUSTER_FLAGS, LOG, MODEL, OWNERS, append_line, create_model
from harness.plainsamba import start_plain_samba
from harness.smb import CAROL
from harness.smb2client import SHARE_READ

MAX_CALL_SECONDS = 20


def measure_call(function, *arguments):
    """Returns the SMB status of a failure or None, and the duration in seconds."""
    start = time.monotonic()
    return capture_status(function, *arguments), round(time.monotonic() - start, 1)


def synchronize_model(alice, bob, carol):
    alice_log, _, carol_log = (session.open_file(LOG) for session in (alice, bob, carol))
    model = alice.open_file(MODEL, share=SHARE_READ)
    model.write(model.read_all() + b"alice\n")
    with ThreadPoolExecutor() as executor:
        calls = {"Bob's open of eperms.dat": executor.submit(measure_call, lambda: bob.open_file(OWNERS, share=0).close())}
        time.sleep(3)
        if not IS_CONTROL:
            calls["Carol's log write"] = executor.submit(measure_call, append_line, carol_log, b"carol\n")
        time.sleep(1)
        results = {"Alice's log write": measure_call(append_line, alice_log, b"alice\n")}
        model.close()
        results |= {name: call.result() for name, call in calls.items()}
    print(results)
    return [f"{name}: {status or 'success'} after {seconds} s" for name, (status, seconds) in results.items() if status or seconds > MAX_CALL_SECONDS]


def check_log_writes(cluster):
    with start_plain_samba() as (_, connect):
        create_model(connect())
        require_condition(not synchronize_model(connect(), connect(), connect()), "the calls stall on one Samba server too")
    create_model(alice := cluster.connect_user(0, "alice"))
    cluster.wait_committed()
    return synchronize_model(alice, cluster.connect_user(1, "bob"), cluster.connect_user(0, CAROL))


run_scenario(check_log_writes, *CLUSTER_FLAGS)
