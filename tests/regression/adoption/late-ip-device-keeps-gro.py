#!/usr/bin/env python3
"""overlayd must turn GRO off on a device without Ethernet headers on which VXLAN starts to arrive.

It cannot split the packets that GRO merges there. The frames must arrive, and the host must have no
error. With --control, the device gets no VXLAN and must keep GRO.
"""

import fcntl
import os
import socket
import struct

from adoption_setup import AdoptionFleet
from harness import enter_namespace, parse_mac, poll_until, run_scenario, wait_for_delivery

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def build_packet(sender, receiver, port, payload):
    datagram = (struct.pack("!II", 1 << 27, 100 << 8) + parse_mac(receiver.mac)
                + parse_mac(sender.mac) + b"\x88\xb5" + payload)
    header = struct.pack("!BBHIBB", 0x45, 0, 28 + len(datagram), 0, 64, socket.IPPROTO_UDP)
    addresses = socket.inet_aton(sender.host.address) + socket.inet_aton(receiver.host.address)
    checksum = 0xFFFF - sum(struct.unpack("!9H", header + addresses)) % 0xFFFF
    return (header + struct.pack("!H", checksum) + addresses
            + struct.pack("!4H", 40000, port, 8 + len(datagram), 0) + datagram)


def check_device(fleet, is_control):
    receiver, sender = fleet.create_guests(1, 2)
    host = receiver.host
    fleet.apply_guests(receiver, sender)
    fleet.adopt_hosts(host)
    wait_for_delivery(sender, receiver)
    host.run_shell("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
    with enter_namespace(host.name):
        device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"tunnel0", IFF_TUN_NO_PI))
    host.run_shell("ip link set tunnel0 up; ethtool -K tunnel0 gro on")
    payload = os.urandom(50)
    os.write(device, build_packet(sender, receiver, 9 if is_control else 4789, payload))
    is_off = bool(poll_until(
        lambda: "generic-receive-offload: off" in host.run_shell("ethtool -k tunnel0"),
        2 if is_control else 20))
    is_delivered = bool(poll_until(lambda: payload in b"".join(receiver.read_frames()),
                                   1 if is_control else 10))
    error = host.get_status()["error"]
    return (is_off, is_delivered, bool(error)) != (not is_control, not is_control, False), (
        f"GRO is off: {is_off}; the frame arrived: {is_delivered}; the host's error is {error!r}")


run_scenario(check_device, AdoptionFleet)
