#!/usr/bin/env python3
"""`import` of a libvirt guest from which the bridge has lately seen only a virtual (VRRP) address.

With --control, the guest has also sent from its own address.
"""

import time

from adoption_setup import AdoptionFleet
from harness import BROADCAST_MAC, count_delivered, run_scenario

VIRTUAL_MAC = "00:00:5e:00:01:07"


def check_import(fleet, is_control):
    router, neighbor = fleet.create_guests(1, 1)
    time.sleep(1.5)
    router.send_frame(BROADCAST_MAC, 0, VIRTUAL_MAC)
    for guest in (neighbor, router) if is_control else (neighbor,):
        guest.send_frame(BROADCAST_MAC, 0)
    result = router.host.run_adopt("import", check=False)
    if result.returncode != 0:
        return False, f"import refused: {' '.join(result.stderr.split())}"
    fleet.inventory_path.write_text(result.stdout)
    fleet.run_overlayctl("apply", fleet.inventory_path)
    fleet.adopt_hosts(router.host)
    frame_count = count_delivered(router, neighbor)
    return frame_count != 20, (
        f"the inventory {'has' if router.mac in result.stdout else 'lacks'} "
        "the guest's own address, "
        f"and {frame_count} of 20 frames from it are delivered after take-over"
    )


run_scenario(check_import, AdoptionFleet)
