#!/usr/bin/env python3
"""A receiver that was paused must not skip a gap whose frames wait in its own socket.

The underlay drops every hundredth original from h1 to h2 and no retransmission, at a round trip of
100 ms. h2's overlayd is stopped for 700 ms. With --control, it is stopped for 200 ms."""
import signal
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario
from reply_delay import ORIGINAL_MATCH, delay_replies

REPLY_DELAY = 0.1
PAUSE_COUNT = 4


def test_pause(fleet, is_control):
    source, destination = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet("switched", has_loss_repair=True)
    delay_replies(REPLY_DELAY)
    stream = UdpFrameStream(source, destination, rate=2000, flow_count=1, burst_size=4)
    time.sleep(2)
    for _ in range(PAUSE_COUNT):
        fleet.underlay.set_rules(f"{ORIGINAL_MATCH} numgen inc mod 100 0 drop")
        time.sleep(0.3)
        destination.host.daemon.send_signal(signal.SIGSTOP)
        resume_time = time.monotonic() + (0.2 if is_control else 0.7)
        fleet.underlay.set_rules()
        time.sleep(max(0, resume_time - time.monotonic()))
        destination.host.daemon.send_signal(signal.SIGCONT)
        time.sleep(1.5)
    counts = stream.finish_stream()
    return counts["lost"] != 0, f"{counts}, and h2 has {destination.host.get_counters()}"


run_scenario(test_pause, CoreFleet)
