#!/usr/bin/env python3
"""An outage of 280 ms must lose no frame of a host with seven active peers.

The lanes are to pause after 110 ms, so that the outage's frames are sent again.
With --control, the host has one active peer."""
import time

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario

PEER_COUNT = 7
OUTAGE_COUNT = 15
OUTAGE_DURATION = 0.28
# Longer than the quarantine of 2 s.
RECOVERY_DURATION = 2.5


def test_outages(fleet, is_control):
    source, *destinations = (fleet.add_vm(fleet.add_next_host()) for _ in range(1 + PEER_COUNT))
    fleet.start_fleet("switched")
    streams = [UdpFrameStream(source, destination, rate=150)
               for destination in destinations[:1 if is_control else PEER_COUNT]]
    time.sleep(RECOVERY_DURATION)
    for _ in range(OUTAGE_COUNT):
        fleet.underlay.set_rules("iif r1 drop", "oif r1 drop")
        time.sleep(OUTAGE_DURATION)
        fleet.underlay.set_rules()
        time.sleep(RECOVERY_DURATION)
    for stream in streams:
        stream.is_sending = False
    lost_counts = [stream.finish_stream(drain_timeout=0.3)["lost"] for stream in streams]
    resent_count = source.host.get_counters().get("resent", 0)
    if sum(lost_counts) + resent_count == 0:
        raise SetupError("the outages dropped no frame")
    return any(lost_counts), f"the peers lost {lost_counts} frames, and h1 resent {resent_count}"


run_scenario(test_outages, CoreFleet)
