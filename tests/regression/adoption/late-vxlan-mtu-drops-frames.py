#!/usr/bin/env python3
"""B7: a network that is created "as before" on an adopted host must get the same MTU as before.

The host's script adds the VXLAN device to its bridge and sets its MTU 0.3 s later. The guest's TAP
device takes the bridge's MTU, as with libvirt. With --control, that host is not adopted.
"""

import json
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario, wait_for_delivery

MTU = 1550


def create_network_and_guest(host, mac):
    host.run_shell(
        "ip link add br200 type bridge; "
        f"ip link add vxlan200 type vxlan id 200 dstport 4789 local {host.address}; "
        f"ip link set vxlan200 master br200; sleep 0.3; ip link set vxlan200 mtu {MTU}; "
        "ip link set vxlan200 up; ip link set br200 up")
    time.sleep(1)
    bridge_mtu = json.loads(host.run_shell("ip -json link show br200"))[0]["mtu"]
    guest = TapGuest(host, 200, mac, "vnet7")
    host.run_shell(f"ip link set vnet7 mtu {bridge_mtu}")
    return guest, bridge_mtu


def check_delivery(fleet, is_control):
    first, second = fleet.create_guests(1, 2)
    sender, _ = create_network_and_guest(second.host, "52:54:00:00:00:08")
    fleet.apply_entries(
        format_network(100), format_network(200), format_vm("first", first),
        format_vm("second", second), format_vm("sender", sender, f"mtu = {MTU}"),
    )
    fleet.adopt_hosts(*fleet.hosts[is_control:])
    receiver, bridge_mtu = create_network_and_guest(first.host, "52:54:00:00:00:07")
    fleet.inventory_path.write_text(
        fleet.run_overlayctl("export").stdout + format_vm("receiver", receiver, f"mtu = {MTU}"))
    fleet.run_overlayctl("apply", fleet.inventory_path, "--wait")
    first.host.run_adopt("sync", check=is_control)
    wait_for_delivery(sender, receiver)
    count = count_delivered(sender, receiver, frame_size=MTU + 14)
    signal_count = sum(host.get_status().get("counters", {}).get("too_big", 0)
                       for host in fleet.hosts)
    return count != 20, (f"br200 has the MTU {bridge_mtu}, expected {MTU}; {count} of 20 "
                         f"full-size frames arrived, with {signal_count} too-big signals")


run_scenario(check_delivery, AdoptionFleet)
