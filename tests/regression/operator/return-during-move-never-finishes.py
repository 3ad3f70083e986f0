#!/usr/bin/env python3
"""BK12, MV2, BK10: a move never finishes if its new host returns to 0.2.0 before the guest arrives.

The move of vm1 from h1 to h2 is started, h2 is restarted as release 0.2.0, and the guest arrives.
--control restarts h2 as the current release. Needs $PREVIOUS_RELEASE.
"""
import time

from operator_fleet import (
    CURRENT_RELEASE,
    IS_CONTROL,
    PREVIOUS_RELEASE,
    Stream,
    run_test,
    wait_until,
)


def test_return_during_move(fleet):
    fleet.start_fleet(3)
    fleet.run_ctl("vm", "move", "vm1", "h2", "--wait")
    fleet.stop_daemon(2)
    fleet.start_daemon(2, release=CURRENT_RELEASE if IS_CONTROL else PREVIOUS_RELEASE)
    time.sleep(3)

    stream = Stream((1, "h2", "tap1"), 3)
    wait = fleet.run_ctl("wait", "--moves", "--timeout", "30", check=False)
    time.sleep(1)
    counts = stream.finish_stream(5)
    next_move = fleet.run_ctl("vm", "move", "vm1", "h3", "--dry-run", check=False)
    process = fleet.start_daemon(2, "--handover", should_wait=False)
    wait_until(
        lambda: process.poll() is not None or fleet.get_host_status(2).get("pid") == process.pid, 20
    )
    print(wait.stdout, next_move.stdout, fleet.read_log("h2").splitlines()[-1])
    return (
        wait.returncode != 0 or process.poll() is not None,
        f"wait --moves exited {wait.returncode}; the handover of h2 to the current release "
        f"{'succeeded' if process.poll() is None else 'was refused'}; "
        f"frames of the moved VM: {counts}",
    )


run_test(test_return_during_move)
