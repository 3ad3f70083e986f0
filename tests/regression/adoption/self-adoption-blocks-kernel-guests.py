#!/usr/bin/env python3
"""A host without adopted VMs must not cut off kernel VXLAN guests that start after overlayd.

h1 is managed and has a `tap` VM and a vxlan_receive_port, but was never taken over. Two guests
outside the inventory use br100 and vxlan100. h1 reboots, and overlayd starts before the guests.
With --control, the guests start first.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import SetupError, count_delivered, run_scenario


def check_host(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    fleet.run_overlayctl("host", "add", "h1", "--address", host.address)
    fleet.run_overlayctl("network", "add", "tenant", "--vni", 200)
    fleet.run_overlayctl("vm", "add", "guest", "--network", "tenant", "--host", "h1", "--mac",
                         "52:54:00:00:00:07", "--port", "tap", "--interface", "tap7")
    host.start_daemon()
    time.sleep(2)
    if count_delivered(*guests) != 20:
        raise SetupError("the guests lose frames before the reboot")
    for guest in guests:
        guest.stop_guest()
    host.reboot_kernel()
    host.create_bridge(100)
    if not is_control:
        host.start_daemon()
        time.sleep(2)
    guests = [TapGuest(host, 100, guest.mac, guest.port) for guest in guests]
    if is_control:
        host.start_daemon()
    time.sleep(5)
    count = count_delivered(*guests)
    return count != 20, (f"{count} of 20 frames arrived; owner: {host.get_owner()}; "
                         f"error: {host.get_status()['error']!r}")


run_scenario(check_host, AdoptionFleet)
