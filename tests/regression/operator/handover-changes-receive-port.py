#!/usr/bin/env python3
"""RS14: a handover that changes vxlan_receive_port loses frames. --control keeps the port."""
import time

from adopted_fleet import get_guest, run_adopt, start_kernel_fleet
from operator_fleet import IS_CONTROL, Stream, run_test, wait_until


def test_receive_port(fleet):
    start_kernel_fleet(fleet, 3)
    for index in (1, 2):
        fleet.start_daemon(index)
        run_adopt(fleet, index, "take-over")
    streams = [Stream(get_guest(index), get_guest(1), 2000) for index in (2, 3)]
    exit_statuses = []
    for port in range(14790, 14796):
        time.sleep(0.3)
        fleet.write_config(1, uplink=f"vxlan_receive_port = {14789 if IS_CONTROL else port}")
        previous = fleet.daemons[1]
        process = fleet.start_daemon(1, "--handover", should_wait=False)
        wait_until(lambda: previous.poll() is not None or process.poll() is not None, 15)
        exit_statuses.append(process.poll())
        if process.poll() is not None:
            fleet.daemons[1] = previous
    time.sleep(0.5)
    counts = [stream.finish_stream(3) for stream in streams]
    return (any(count["lost"] for count in counts),
            f"{exit_statuses.count(None)} of 6 handovers succeeded; from a managed and an "
            f"unmanaged host: {counts}")


run_test(test_receive_port)
