#!/usr/bin/env python3
"""FR2: the frames that are sent into a link outage of 0.6 s must be sent again.

The receiver's link goes down behind a Linux router, whose ARP queue keeps only the newest packets
and sends them when the link returns. With --control, the router has no such queue.
"""
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario, run_shell

OUTAGE_DURATION = 0.6


def test_link_flap(fleet, is_control):
    source = fleet.add_vm(fleet.add_next_host())
    destination = fleet.add_vm(fleet.add_next_host())
    if is_control:
        run_shell("sysctl -qw net.ipv4.neigh.r2.unres_qlen_bytes=0")
    fleet.start_fleet("switched", has_loss_repair=True)
    stream = UdpFrameStream(source, destination, rate=2000, ip_sizes=(1000,), burst_size=4)
    time.sleep(2)
    destination.host.run_shell("ip link set eth0 down")
    time.sleep(OUTAGE_DURATION)
    destination.host.run_shell(
        "ip -batch -", input_text="link set eth0 up\nroute add default via 10.77.2.1\n"
    )
    time.sleep(2)
    result = stream.finish_stream(5)
    return bool(result["lost"]), str(result)


run_scenario(test_link_flap, CoreFleet)
