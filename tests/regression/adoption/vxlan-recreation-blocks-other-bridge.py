#!/usr/bin/env python3
"""IS1: re-creating one tenant's VXLAN device must not cut off another tenant's `tap` guest.

That guest is on a bridge above its `tap` port, and has the MAC address of an adopted VM of the
host. With --firewall, the guest is an adopted VM of the same network behind a firewall bridge, and
no address is reused. With --control, the VXLAN device stays.
"""

import sys
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, run_scenario, wait_for_delivery


def create_tap_tenant(fleet, adopted, client):
    host = adopted.host
    client.host.create_bridge(200)
    peer = TapGuest(client.host, 200, client.mac, "vnet8")
    fleet.inventory_path.write_text(
        fleet.run_overlayctl("export").stdout + format_network(200) + format_vm("peer", peer)
        + f'[[vm]]\nname = "guest"\nnetwork = "vni-200"\nhost = "h1"\nmac = "{adopted.mac}"\n'
        'port = "tap"\ninterface = "tap7"\n')
    fleet.run_overlayctl("apply", fleet.inventory_path, "--wait")
    host.run_shell("ip link add br900 up type bridge; ip link set tap7 master br900")
    return TapGuest(host, 900, adopted.mac, "vnet7"), peer


def create_firewall_guest(fleet, adopted, client):
    host, mac = adopted.host, "52:54:00:00:00:07"
    fleet.run_overlayctl("vm", "add", "guest", "--network", "vni-100", "--host", "h1", "--mac", mac,
                         "--port", "adopted", "--wait")
    host.run_shell("ip link add br900 up type bridge; "
                   f"ip link add fwpr7 address fe{mac[2:]} master br100 up "
                   "type veth peer name fwln7; ip link set fwln7 master br900 up")
    return TapGuest(host, 900, mac, "vnet7"), client


def check_delivery(fleet, is_control):
    adopted, client = fleet.create_guests(1, 2)
    host = adopted.host
    fleet.apply_guests(adopted, client)
    fleet.adopt_hosts(*fleet.hosts)
    create_guest = create_firewall_guest if "--firewall" in sys.argv else create_tap_tenant
    guest, peer = create_guest(fleet, adopted, client)
    wait_for_delivery(guest, peer)
    wait_for_delivery(peer, guest)
    if not is_control:
        host.run_shell("ip link delete vxlan100; sleep 0.5")
        host.create_vxlan_device(100)
    wait_for_delivery(client, adopted)
    time.sleep(5)
    host.stop_daemon()
    host.start_daemon()
    time.sleep(3)
    counts = count_delivered(guest, peer), count_delivered(peer, guest)
    return counts != (20, 20), (
        f"after a restart of overlayd, {counts[0]} of 20 frames left the guest and {counts[1]} of "
        f"20 reached it; error: {host.get_status()['error']!r}")


run_scenario(check_delivery, AdoptionFleet)
