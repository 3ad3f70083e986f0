#!/usr/bin/env python3
"""FR1: a retransmission in segments must not be lost more often than a whole one.

The underlay drops 2% of the packets from h1 to h2 at random. vm1 alternates jumbo datagrams without
DF and small ones. With --control, the datagrams have DF, so that none is repeated in segments."""
import functools
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario

# Without segments, 6 to 16 frames are lost.
MAX_LOST_COUNT = 32


def test_random_loss(fleet, is_control):
    hosts = [fleet.add_next_host("underlay_mtu = 9000", mtu=9000) for _ in range(2)]
    source, destination = [fleet.add_vm(host) for host in hosts]
    fleet.start_fleet("switched", has_loss_repair=True)
    if not is_control:
        source.build_udp_frame = functools.partial(source.build_udp_frame, flags=0)
    stream = UdpFrameStream(source, destination, rate=2000, flow_count=1, ip_sizes=(8800, 100))
    time.sleep(1)
    fleet.underlay.set_rules("iif r1 meta l4proto udp numgen random mod 50 0 drop")
    time.sleep(8)
    fleet.underlay.set_rules()
    time.sleep(0.5)
    counts = stream.finish_stream()
    return counts["lost"] > MAX_LOST_COUNT, f"{counts}, and h1 has {hosts[0].get_counters()}"


run_scenario(test_random_loss, CoreFleet)
