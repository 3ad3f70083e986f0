#!/usr/bin/env python3
"""RS14: a handover that changes vxlan_receive_port loses frames. --control keeps the port."""
import time

from adopted_fleet import get_guest, run_adopt, start_kernel_fleet
from harness import IS_CONTROL, poll_until, run_scenario
from operator_setup import OperatorFleet, Stream


def test_receive_port(fleet):
    start_kernel_fleet(fleet, 3)
    for index in (1, 2):
        fleet.get_host(index).start_daemon()
        run_adopt(fleet, index, "take-over")
    streams = [Stream(get_guest(index), get_guest(1), 2000) for index in (2, 3)]
    exit_statuses = []
    for port in range(14790, 14796):
        time.sleep(0.3)
        fleet.get_host(1).write_config(
            uplink_keys=f"vxlan_receive_port = {14789 if IS_CONTROL else port}"
        )
        previous = fleet.get_host(1).daemon
        process = fleet.get_host(1).start_daemon("--handover", waits=False)
        poll_until(lambda: previous.poll() is not None or process.poll() is not None, 15)
        exit_statuses.append(process.poll())
        if process.poll() is not None:
            fleet.get_host(1).daemon = previous
    time.sleep(0.5)
    counts = [stream.finish_stream(3) for stream in streams]
    return (any(count["lost"] for count in counts),
            f"{exit_statuses.count(None)} of 6 handovers succeeded; from a managed and an "
            f"unmanaged host: {counts}")


run_scenario(test_receive_port, OperatorFleet)
