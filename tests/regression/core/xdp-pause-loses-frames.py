#!/usr/bin/env python3
"""A receiver that is paused for 1 s must lose no frame, also with the AF_XDP uplink.

One guest sends 10,000 small frames/s. --control gives the receiver the UDP uplink.
"""
import signal
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario, run_shell

FRAME_RATE = 10000
PAUSE_DURATION = 1
XDP_SETTINGS = 'type = "af-xdp"\ninterface = "eth0"\nprefix_length = 24\ngateway = "10.77.2.1"'


def test_paused_receiver(fleet, is_control):
    source = fleet.add_vm(fleet.add_next_host())
    destination = fleet.add_vm(fleet.add_next_host(uplink_keys="" if is_control else XDP_SETTINGS))
    run_shell("ethtool -K r2 tx off")
    source.host.run_shell("ethtool -K eth0 tx off")
    fleet.start_fleet("switched")
    stream = UdpFrameStream(source, destination, rate=FRAME_RATE, burst_size=10)
    time.sleep(1)
    destination.host.daemon.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_DURATION)
    destination.host.daemon.send_signal(signal.SIGCONT)
    time.sleep(1)
    result = stream.finish_stream(7)
    counters = {name: value for host in fleet.hosts for name, value in host.get_counters().items()
                if name.startswith("drop") or name in ("resent", "fences", "held")}
    return bool(result["lost"]), f"{result}, counters {counters}"


run_scenario(test_paused_receiver, CoreFleet)
