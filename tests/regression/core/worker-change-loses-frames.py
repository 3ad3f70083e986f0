#!/usr/bin/env python3
"""Frames that are sent while their receiver restarts with another worker count must arrive.

The underlay drops the packets to h2 from just before its stop, so the old process has none of the
frames in question. With --control, the worker count stays the same."""
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario


def test_worker_change(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched")
    stream = UdpFrameStream(source, destination, rate=500)
    for worker_count in (2, 3, 1):
        time.sleep(1.5)
        fleet.underlay.set_rules(f"ip daddr {destination.host.address} udp dport 6081 drop")
        time.sleep(0.05)
        destination.host.kill_daemon()
        fleet.underlay.set_rules()
        destination.host.write_config("" if is_control else f"workers = {worker_count}")
        destination.host.start_daemon()
    time.sleep(1)
    counts = stream.finish_stream()
    return counts["lost"] + counts["repeated"] + counts["reordered"] != 0, str(counts)


run_scenario(test_worker_change, CoreFleet)
