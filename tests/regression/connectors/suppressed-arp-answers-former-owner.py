#!/usr/bin/env python3
"""With FRR and `neigh_suppress`, an IP address fails over between two VMs of an adopted host.

That host's bridge no longer receives the gratuitous ARP, so FRR keeps announcing the former MAC
address, and every other host's bridge answers ARP with it. With --control, no host is adopted.
"""

import os
import socket
import struct

from connectors_setup import ConnectorFleet, Evpn, scripted_cloud
from harness import BROADCAST_MAC, parse_mac, poll_until, run_scenario, wait_until

SERVICE_ADDRESS = "10.100.0.200"
TIMEOUT_S = 15


def assign_address(guest):
    """Adds the service's address, and announces it with a gratuitous ARP request."""
    guest.run_shell(f"ip address add {SERVICE_ADDRESS}/32 dev eth0")
    mac, address = parse_mac(guest.mac), socket.inet_aton(SERVICE_ADDRESS)
    header = parse_mac(BROADCAST_MAC) + mac + struct.pack("!HHHBBH", 0x0806, 1, 0x0800, 6, 4, 1)
    descriptor = guest.open_frame_descriptor()
    os.write(descriptor, header + mac + address + parse_mac(BROADCAST_MAC) + address)
    os.close(descriptor)


def run_test(fleet, is_control):
    cloud = Evpn(fleet, host_count=2)
    h1, h2 = cloud.hosts
    cloud.start_agents()
    primary, standby, client = map(cloud.create_vm, (h1, h1, h2))
    for guest in (primary, standby, client):
        scripted_cloud.wait_for_vm(fleet, guest.mac)
    for host in cloud.hosts:
        # A bridge without an address learns no neighbor otherwise.
        host.run_shell("sysctl -qw net.ipv4.conf.brvx-100.arp_accept=1")

    def get_announced_entry():
        return h2.run_shell(f"ip neighbor show {SERVICE_ADDRESS} dev brvx-100").strip()

    def can_reach_service():
        client.run_shell("ip neighbor flush dev eth0")
        return client.can_ping(SERVICE_ADDRESS)

    assign_address(primary)
    wait_until(lambda: primary.mac in get_announced_entry(), "FRR on h2 has the address")
    if not is_control:
        h1.take_over()
    wait_until(can_reach_service, "the client reaches the primary VM")

    primary.run_shell(f"ip address delete {SERVICE_ADDRESS}/32 dev eth0")
    assign_address(standby)
    if poll_until(can_reach_service, TIMEOUT_S):
        return False, "the client reaches the standby VM"
    return True, (f"the client does not reach {standby.mac} for {TIMEOUT_S} s, and its host has "
                  f"the entry '{get_announced_entry()}'")


run_scenario(run_test, ConnectorFleet)
