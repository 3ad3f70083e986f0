#!/usr/bin/env python3
"""The fence of one path must not lose the frames of another path's gap.

The underlay drops every 50th original from h1 to h2 and no retransmission, at a round trip of
100 ms. Four source ports die, one after the other. With --control, no port dies."""
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario
from reply_delay import ORIGINAL_MATCH, delay_replies

REPLY_DELAY = 0.1
DEAD_PORTS = (61441, 61445, 61449, 61453)


def test_fence(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched", has_loss_repair=True)
    delay_replies(REPLY_DELAY)
    stream = UdpFrameStream(source, destination, rate=2000, flow_count=64, burst_size=4)
    time.sleep(3)
    rules = [f"{ORIGINAL_MATCH} ip daddr {destination.host.address} numgen inc mod 50 0 drop"]
    for port in DEAD_PORTS:
        if not is_control:
            rules.insert(0, f"ip daddr {destination.host.address} udp sport {port} drop")
        fleet.underlay.set_rules(*rules)
        time.sleep(2)
    fleet.underlay.set_rules()
    counts = stream.finish_stream()
    fence_count = source.host.get_counters().get("fences", 0)
    return counts["lost"] != 0, f"{counts}, and h1 fenced {fence_count} paths"


run_scenario(test_fence, CoreFleet)
