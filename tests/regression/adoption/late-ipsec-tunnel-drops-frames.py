#!/usr/bin/env python3
"""An adopted host must keep receiving from an unmanaged peer once ESP in tunnel mode protects them.

The scenario needs the esp4 module, so it runs on Debian's kernel under QEMU.
With --control, the host is not adopted.
"""

import time

from adoption_setup import AdoptionFleet, LinuxGuest
from debian_kernel import run_on_debian_kernel
from esp_policies import KERNEL_MODULES, protect_direction
from guest_stream import transfer_stream
from harness import count_delivered, run_scenario, wait_for_delivery

FRAME_COUNT = 20


def check_delivery(fleet, is_control):
    receiver, sender = fleet.create_guests(1, 2)
    server, client = (LinuxGuest(host, 100, f"52:54:00:00:01:0{index}", f"veth{index}", index)
                      for index, host in enumerate(fleet.hosts, 1))
    fleet.apply_guests(receiver, sender, server, client)
    for guest in (server, client):
        guest.run_shell("ip link set eth0 mtu 1400")
    receiver.host.run_shell("ethtool -K eth0 gro on")
    if not is_control:
        receiver.host.start_daemon()
        receiver.host.run_adopt("take-over", "--clsact")
    wait_for_delivery(sender, receiver)
    protect_direction(sender.host, receiver.host, 0x101, "tunnel")
    protect_direction(receiver.host, sender.host, 0x102, "tunnel")
    time.sleep(1)
    delivered_count = count_delivered(sender, receiver, FRAME_COUNT)
    has_stream = transfer_stream(client, server)
    return delivered_count != FRAME_COUNT or not has_stream, (
        f"{delivered_count} of {FRAME_COUNT} frames arrived; the TCP stream arrived: {has_stream}")


run_on_debian_kernel(*KERNEL_MODULES)
run_scenario(check_delivery, AdoptionFleet)
