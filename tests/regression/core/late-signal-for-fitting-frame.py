#!/usr/bin/env python3
"""With omit_tags_to_fit, a packet that fits a fallen path MTU without its tags must not get an
ICMP too-big reply whose MTU is at least its size. With --control the path has that MTU from the
start."""
import time

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario

IP_SIZE = 1480
MTU_RULE = "ip length > 1560 drop"


def test_late_signal(fleet, is_control):
    source = fleet.add_vm(fleet.add_next_host(), settings=f"tags = {list(range(1, 16))}")
    destination = fleet.add_vm(fleet.add_next_host())
    fleet.networks["tenant"] = "omit_tags_to_fit = true"
    fleet.start_fleet("switched")
    if is_control:
        fleet.underlay.set_rules(MTU_RULE)
    stream = UdpFrameStream(source, destination, rate=900, ip_sizes=(IP_SIZE,))
    time.sleep(1)
    fleet.underlay.set_rules(MTU_RULE)
    time.sleep(3)
    counts = stream.finish_stream()
    if counts["delivered"] == 0:
        raise SetupError("no frame was delivered")
    mtus = [mtu for mtu, _ in stream.signals.values() if mtu >= IP_SIZE]
    print(counts)
    return bool(mtus), (
        f"{len(mtus)} packets of {IP_SIZE} bytes were refused with a too-big signal "
        f"for an MTU of {sorted(set(mtus))}"
    )


run_scenario(test_late_signal, CoreFleet)
