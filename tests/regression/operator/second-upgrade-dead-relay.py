#!/usr/bin/env python3
"""BK12, BK10, AD1: after a return to 0.2.0, the next upgrade's take-over cuts off every VM of
the host.

h1 is adopted, handed back and restarted as release 0.2.0, as CHANGELOG.md says. It is then
upgraded by a handover and taken over. --control restarts it as the current release instead.
Needs $PREVIOUS_RELEASE.
"""
import time

from adopted_fleet import get_guest, run_adopt, run_on_host, start_kernel_fleet
from operator_fleet import (
    CURRENT_RELEASE,
    IS_CONTROL,
    PREVIOUS_RELEASE,
    SetupError,
    Stream,
    run_test,
)


def measure_traffic(seconds):
    streams = [Stream(get_guest(1), get_guest(2)), Stream(get_guest(2), get_guest(1))]
    time.sleep(seconds)
    results = [stream.finish_stream(3) for stream in streams]
    return sum(result["lost"] for result in results), sum(result["sent"] for result in results)


def test_second_upgrade(fleet):
    start_kernel_fleet(fleet, 2)
    for index in (1, 2):
        fleet.start_daemon(index)
        run_adopt(fleet, index, "take-over")

    run_adopt(fleet, 1, "hand-back")
    fleet.stop_daemon(1)
    fleet.start_daemon(1, release=CURRENT_RELEASE if IS_CONTROL else PREVIOUS_RELEASE)
    if measure_traffic(1)[0] != 0:
        raise SetupError("frames were lost after the hand-back")

    process = fleet.start_daemon(1, "--handover", should_wait=False)
    while process.poll() is None and fleet.get_host_status(1).get("pid") != process.pid:
        time.sleep(0.1)
    time.sleep(1)
    result = run_adopt(fleet, 1, "take-over", check=False)
    lost_count, sent_count = measure_traffic(10)
    print(result.stdout, run_on_host(1, "ip -brief link | grep ovr || true").stdout)
    return lost_count > 0, (
        f"take-over exited {result.returncode}; afterwards {lost_count} of {sent_count} frames "
        f"were lost; error of h1: {fleet.get_host_status(1).get('error')!r}"
    )


run_test(test_second_upgrade)
