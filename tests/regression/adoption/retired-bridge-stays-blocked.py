#!/usr/bin/env python3
"""A bridge stays blocked after its VXLAN device, its VMs and its network have been removed.

With --control, the bridge is re-created too.
"""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario


def check_retired_bridge(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = fleet.hosts[0]
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(host)
    host.run_shell("ip link delete vxlan100")
    for guest in guests:
        fleet.run_overlayctl("vm", "remove", guest.port, "--wait")
    fleet.run_overlayctl("network", "remove", "vni-100", "--wait")
    if is_control:
        host.run_shell(
            "ip link delete br100; ip link add br100 up type bridge; "
            "ip link set vnet1 master br100; ip link set vnet2 master br100"
        )
    time.sleep(3)
    delivered_count = count_delivered(*guests)
    return delivered_count != 20, (
        f"{delivered_count} of 20 frames crossed the bridge; error: {host.get_status()['error']!r}"
    )


run_scenario(check_retired_bridge, AdoptionFleet)
