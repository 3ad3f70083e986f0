#!/usr/bin/env python3
"""A guest must get its network back if its NIC is plugged again while its move is armed.

The hypervisor closes the TAP device and keeps running, as QEMU does on `netdev_del`. It then opens
another one for the same VM. With --control, no move is armed.
"""

import os
import subprocess
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, run_scenario


def check_delivery(fleet, is_control):
    guest, client = fleet.create_guests(1, 2)
    host = guest.host
    fleet.apply_guests(guest, client)
    fleet.adopt_hosts(*fleet.hosts)
    hypervisor = host.start_process(
        "command",
        "bash", "-c", f"read; exec {guest.descriptor}>&-; read", stdin=subprocess.PIPE,
        pass_fds=[guest.descriptor])
    guest.stop_guest()
    if not is_control:
        fleet.run_overlayctl("vm", "move", guest.port, "h2", "--wait")
    time.sleep(2)
    os.write(hypervisor.stdin.fileno(), b"\n")
    time.sleep(1)
    guest = TapGuest(host, 100, guest.mac, "vnet7")
    time.sleep(8)
    counts = count_delivered(guest, client), count_delivered(client, guest)
    return counts != (20, 20), (
        f"8 s later, {counts[0]} of 20 frames left the guest and {counts[1]} of 20 reached it; "
        f"error: {host.get_status()['error']!r}")


run_scenario(check_delivery, AdoptionFleet)
