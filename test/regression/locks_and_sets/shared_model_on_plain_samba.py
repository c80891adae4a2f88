"""The replay of a workshared model passes on one Samba server, so it expects nothing of leasefs that a file server does not give."""

from harness.checks import run_script
from harness.plainsamba import start_plain_samba
from harness.worksharing import Replay


def run_replay():
    with start_plain_samba() as (_, connect):
        replay = Replay(lambda office, user: connect())
        replay.create_model()
        replay.start_users()
        replay.require_progress("one server", 15)
        replay.stop_users()
        replay.check_errors("one server")
        return replay.check_outcome()


run_script(run_replay)
