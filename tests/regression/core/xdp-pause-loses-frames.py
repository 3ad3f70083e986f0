#!/usr/bin/env python3
"""A receiver that is paused for 1 s must lose no frame, also with the AF_XDP uplink.

One guest sends 10,000 small frames/s. --control gives the receiver the UDP uplink.
"""
import signal
import sys
import time

sys.dont_write_bytecode = True
from fleet import Stream, run_command, run_test  # noqa: E402

FRAME_RATE = 10000
PAUSE_DURATION = 1
XDP_SETTINGS = 'type = "af-xdp"\ninterface = "eth0"\nprefix_length = 24\ngateway = "10.77.2.1"'


def test_paused_receiver(fleet, is_control):
    source = fleet.add_vm(fleet.add_host())
    destination = fleet.add_vm(fleet.add_host(uplink_settings="" if is_control else XDP_SETTINGS))
    run_command("ethtool -K r2 tx off")
    source.host.run_command("ethtool -K eth0 tx off")
    fleet.start_fleet("switched")
    stream = Stream(source, destination, rate=FRAME_RATE, burst_size=10)
    time.sleep(1)
    destination.host.process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_DURATION)
    destination.host.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    result = stream.finish_stream(7)
    counters = {name: value for host in fleet.hosts for name, value in host.get_counters().items()
                if name.startswith("drop") or name in ("resent", "fences", "held")}
    return bool(result["lost"]), f"{result}, counters {counters}"


run_test(test_paused_receiver)
