#!/usr/bin/env python3
"""A VM's shutdown must not cut off a bridge that has the alias `overlay-host-bridge`.

The bridge belongs to another overlay, whose VXLAN devices have UDP port 8472 and the VM's VNI.
With --control, they have another VNI.
"""

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery


def check_delivery(fleet, is_control):
    adopted, client = fleet.create_guests(1, 2)
    fleet.apply_guests(adopted, client)
    fleet.adopt_hosts(adopted.host)
    wait_for_delivery(client, adopted)
    for host, peer in (fleet.hosts, reversed(fleet.hosts)):
        host.run_shell(
            "ip link add br900 up type bridge; ip link set br900 alias overlay-host-bridge; "
            f"ip link add other master br900 up type vxlan id {900 if is_control else 100} "
            f"dstport 8472 local {host.address} remote {peer.address}")
    first, second = (TapGuest(host, 900, f"52:54:00:00:09:0{index}", "private")
                     for index, host in enumerate(fleet.hosts, 1))
    wait_for_delivery(first, second)
    adopted.stop_guest()
    has_loss = poll_until(lambda: count_delivered(first, second) != 20, 4)
    return has_loss, (f"br900 {'lost' if has_loss else 'delivered'} frames after the shutdown; "
                      f"status: {' '.join(fleet.run_overlayctl('status').stdout.split())}")


run_scenario(check_delivery, AdoptionFleet)
