#!/usr/bin/env python3
"""AD4, AD15: take-over must refuse or serve a guest on a macvtap device above an adopted bridge.

The guest is an adopted VM of the inventory, and a rule denies its frames to a local neighbor.
With --control, the guest is on a TAP port of the bridge.
"""

import fcntl
import os
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import IFF_TAP_NO_PI, TUNSETIFF, SetupError, count_delivered, run_scenario

GUEST_MAC = "52:54:00:00:00:07"


class MacvtapGuest(TapGuest):
    """libvirt's <interface type='direct'> with the bridge as its source device."""

    def __init__(self, host, vni, mac, port):
        self.host, self.vni, self.mac, self.port = host, vni, mac, port
        host.run_shell(f"ip link add {port} link br{vni} address {mac} up type macvtap mode bridge")
        major, minor = host.run_shell(f"cat /sys/class/net/{port}/macvtap/*/dev").split(":")
        os.mknod(f"/run/{port}", 0o20600, os.makedev(int(major), int(minor)))
        self.descriptor = os.open(f"/run/{port}", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH22x", b"", IFF_TAP_NO_PI))


def check_guest(fleet, is_control):
    neighbor, client = fleet.create_guests(1, 2)
    host = neighbor.host
    guest = (TapGuest if is_control else MacvtapGuest)(host, 100, GUEST_MAC, "guest7")
    fleet.apply_entries(
        format_network(100, 'rules = [{ source_tag = 1, destination_tag = 2, action = "deny" }]'),
        format_vm("guest", guest, "tags = [1]"), format_vm("neighbor", neighbor, "tags = [2]"),
        format_vm("client", client))
    if (count_delivered(guest, client), count_delivered(client, guest)) != (20, 20):
        raise SetupError("the guest loses frames under kernel VXLAN")
    host.start_daemon()
    result = host.run_adopt("take-over", check=False)
    if result.returncode != 0:
        return guest.port not in result.stderr, f"take-over failed: {result.stderr}"
    time.sleep(3)
    counts = (count_delivered(guest, client), count_delivered(client, guest),
              count_delivered(guest, neighbor))
    return counts != (20, 20, 0), (
        f"after take-over, {counts[0]} of 20 frames from the guest, {counts[1]} of 20 to it and "
        f"{counts[2]} of 20 denied ones arrived; "
        f"status: {' '.join(fleet.run_overlayctl('status').stdout.split())}")


run_scenario(check_guest, AdoptionFleet)
