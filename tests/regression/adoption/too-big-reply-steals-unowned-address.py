#!/usr/bin/env python3
"""An IPv4 too-big reply must not cut a local VM off from a shared address that nobody has used.

With --control, the client sends no jumbo frame.
"""

import os
import struct

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, parse_mac, run_scenario, wait_for_delivery, wait_until

SHARED_MAC = "00:00:5e:00:01:07"
PACKET_SIZE = 3000
DONT_FRAGMENT = 0x4000


def make_packet():
    def make_header(checksum):
        return struct.pack("!BBHHHBBH8B", 0x45, 0, PACKET_SIZE, 1, DONT_FRAGMENT, 64, 253, checksum,
                           192, 0, 2, 1, 192, 0, 2, 2)

    checksum = 0xffff - sum(struct.unpack("!10H", make_header(0))) % 0xffff
    return make_header(checksum).ljust(PACKET_SIZE, b"\0")


def check_delivery(fleet, is_control):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        host.create_bridge(100, "dev eth0")
    client, local_server, remote_server = (
        TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}")
        for index, host in enumerate((hosts[0], *hosts), 1))
    shared = f'extra_macs = ["{SHARED_MAC}"]'
    fleet.apply_entries(
        format_network(100), format_vm("client", client),
        format_vm("local-server", local_server, shared),
        format_vm("remote-server", remote_server, shared),
    )
    fleet.adopt_hosts(*hosts)
    for guest in (client, local_server):
        guest.host.run_shell(f"ip link set {guest.port} mtu 9000")
        wait_for_delivery(guest, remote_server)
    if not is_control:
        os.write(client.descriptor,
                 parse_mac(SHARED_MAC) + parse_mac(client.mac) + b"\x08\x00" + make_packet())
        wait_until(lambda: parse_mac(SHARED_MAC) in (frame[6:12] for frame in client.read_frames()),
                   "the client gets a too-big reply")
    count = count_delivered(client, local_server, destination_mac=SHARED_MAC)
    return count != 20, f"the local server got {count} of 20 small frames"


run_scenario(check_delivery, AdoptionFleet)
