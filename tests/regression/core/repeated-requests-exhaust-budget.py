#!/usr/bin/env python3
"""One lossy pair must not use up the retransmissions that another pair needs.

h1 sends 10,000 frames/s to h2 at a round trip of 200 ms, and the underlay drops every tenth
original but no retransmission. Another tenant's path from h1 to h3 drops every hundredth original.
With --control, h2's guest also sends a few frames to h1, so that h2 knows the round trip."""
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario
from reply_delay import ORIGINAL_MATCH, delay_replies

REPLY_DELAY = 0.2


def test_budget(fleet, is_control):
    hosts = [fleet.add_next_host() for _ in range(3)]
    source, destination = fleet.add_vm(hosts[0]), fleet.add_vm(hosts[1])
    other_vms = fleet.add_vm(hosts[0], "other"), fleet.add_vm(hosts[2], "other")
    fleet.start_fleet("switched", has_loss_repair=True)
    delay_replies(REPLY_DELAY)
    streams = [
        UdpFrameStream(source, destination, rate=10000, flow_count=32, burst_size=20),
        UdpFrameStream(*other_vms, rate=1000, flow_count=1, burst_size=5),
    ]
    if is_control:
        streams.append(UdpFrameStream(destination, source, rate=50))
    time.sleep(3)
    fleet.underlay.set_rules(
        f"ip daddr {hosts[1].address} {ORIGINAL_MATCH} numgen inc mod 10 0 drop",
        f"ip daddr {hosts[2].address} {ORIGINAL_MATCH} numgen inc mod 100 0 drop",
    )
    time.sleep(10)
    fleet.underlay.set_rules()
    lost_counts = [stream.finish_stream()["lost"] for stream in streams]
    return any(lost_counts), (
        f"h2 missed {lost_counts[0]} frames and h3 {lost_counts[1]}; h1 resent "
        f"{hosts[0].get_counters().get('resent', 0)}, and h2 discarded "
        f"{hosts[1].get_counters().get('duplicates', 0)} duplicates"
    )


run_scenario(test_budget, CoreFleet)
