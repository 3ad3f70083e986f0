#!/usr/bin/env python3
"""A host without adopted VMs must not adopt itself while guests use its kernel VXLAN device.

h1 is managed and has a `tap` VM and a vxlan_receive_port. Two guests outside the inventory share a
bridge with a VXLAN device. They must keep their traffic, and the host's error must name the cause
of the missing VXLAN. With --control, those guests do not exist.
"""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario


def check_host(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    for guest in guests if is_control else ():
        guest.stop_guest()
    fleet.run_overlayctl("host", "add", "h1", "--address", host.address)
    fleet.run_overlayctl("network", "add", "tenant", "--vni", 200)
    fleet.run_overlayctl("vm", "add", "guest", "--network", "tenant", "--host", "h1", "--mac",
                         "52:54:00:00:00:07", "--port", "tap", "--interface", "tap7")
    host.start_daemon()
    time.sleep(3)
    owner, error = host.get_owner(), host.get_status()["error"]
    finding = f"owner: {owner}; error: {error!r}"
    if is_control:
        return "take-over" not in error, finding
    count = count_delivered(*guests)
    return count != 20 or "take-over" not in error, f"{count} of 20 frames arrived; {finding}"


run_scenario(check_host, AdoptionFleet)
