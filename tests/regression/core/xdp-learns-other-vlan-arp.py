#!/usr/bin/env python3
"""The AF_XDP uplink must ignore the ARP packets of other VLANs on its interface.

The underlay is the untagged VLAN of h1's trunk. A machine on VLAN 200 has the same IPv4 address as
h1's gateway, and sends one ordinary ARP request there. --control gives h1 the UDP uplink.
"""
import socket
import struct
import sys
import time

sys.dont_write_bytecode = True
from fleet import Stream, run_command, run_test  # noqa: E402

GATEWAY_ADDRESS = "10.77.1.1"
XDP_SETTINGS = ('type = "af-xdp"\ninterface = "eth0"\nprefix_length = 24\n'
                f'gateway = "{GATEWAY_ADDRESS}"')
OTHER_MAC = bytes.fromhex("02aa00000001")
OTHER_VLAN = 200


def build_tagged_arp_request():
    return (b"\xff" * 6 + OTHER_MAC + struct.pack("!HHH", 0x8100, OTHER_VLAN, 0x0806) +
            struct.pack("!HHBBH6s4s6s4s", 1, 0x0800, 6, 4, 1, OTHER_MAC,
                        socket.inet_aton(GATEWAY_ADDRESS), bytes(6),
                        socket.inet_aton("10.77.1.99"))).ljust(64, b"\0")


def test_tagged_arp(fleet, is_control):
    source = fleet.add_vm(fleet.add_host(uplink_settings="" if is_control else XDP_SETTINGS))
    destination = fleet.add_vm(fleet.add_host())
    run_command("ethtool -K r1 tx off")
    destination.host.run_command("ethtool -K eth0 tx off")
    fleet.start_fleet("switched")
    stream = Stream(source, destination)
    time.sleep(1)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as trunk:
        trunk.bind(("r1", 0))
        trunk.send(build_tagged_arp_request())
    time.sleep(12)
    result = stream.finish_stream(2)
    return bool(result["lost"]), str(result)


run_test(test_tagged_arp)
