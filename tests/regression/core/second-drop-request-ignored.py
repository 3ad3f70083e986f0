#!/usr/bin/env python3
"""FR1: a second drop that closely follows a first one must be retransmitted on a distant pair.

At a round trip of 400 ms, the underlay drops two originals from h1 to h2, 20 ms apart, once a
second, and no retransmission. With --control, it drops only the first of each pair."""
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario
from reply_delay import ORIGINAL_MATCH, delay_replies

REPLY_DELAY = 0.4


def test_second_drop(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched", has_loss_repair=True)
    delay_replies(REPLY_DELAY)
    stream = UdpFrameStream(source, destination, rate=500, flow_count=1)
    time.sleep(4)
    dropped_indexes = "0" if is_control else "{ 0, 10 }"
    fleet.underlay.set_rules(f"{ORIGINAL_MATCH} numgen inc mod 500 {dropped_indexes} drop")
    time.sleep(5.5)
    fleet.underlay.set_rules()
    time.sleep(1)
    counts = stream.finish_stream()
    return counts["lost"] != 0, f"{counts}, and h1 has {source.host.get_counters()}"


run_scenario(test_second_drop, CoreFleet)
