"""Builds tunnel packets layer by layer, and puts them on a host's uplink."""

import os
import select
import socket
import struct

from harness import wait_until
from harness.guest import parse_mac

NOT_ECT, ECT1, ECT0, CE = range(4)
KERNEL_PORT, LANE_PORT = 40000, 61440
SYN, ACK = 0x02, 0x10
MARKER = b"receive-path"


def compute_checksum(data):
    total = sum(struct.unpack(f"!{(len(data) + 1) // 2}H", data + bytes(len(data) % 2)))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return ~total & 0xFFFF


def insert_checksum(data, offset, prefix=b""):
    checksum = compute_checksum(prefix + data) or 0xFFFF
    return data[:offset] + struct.pack("!H", checksum) + data[offset + 2:]


def build_udp(payload, source_port=1000, destination_port=2000):
    return 17, struct.pack("!HHHH", source_port, destination_port, 8 + len(payload), 0) + payload


def build_tcp(payload, flags=ACK, options=b""):
    size = (20 + len(options)) // 4 << 4
    return 6, struct.pack("!HHIIBBHHH", 1000, 2000, 1, 1, size, flags, 99, 0, 0) + options + payload


def add_transport_checksum(transport, addresses):
    protocol, data = transport
    prefix = addresses + struct.pack("!HH", protocol, len(data))
    return insert_checksum(data, 16 if protocol == 6 else 6, prefix)


def build_ipv4(
    transport, source="10.0.0.1", destination="10.0.0.2", ecn=0, fragment=0, options=b"",
    has_checksum=True,
):
    addresses = socket.inet_aton(source) + socket.inet_aton(destination)
    data = add_transport_checksum(transport, addresses) if has_checksum else transport[1]
    size = 20 + len(options)
    header = struct.pack(
        "!BBHHHBBH", 0x40 | size // 4, ecn, size + len(data), 7, fragment, 64, transport[0], 0
    )
    return 0x0800, insert_checksum(header + addresses + options, 10) + data


def build_ipv6(transport, ecn=0):
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, f"fd00::{host}") for host in (1, 2))
    data = add_transport_checksum(transport, addresses)
    header = struct.pack("!IHBB", 6 << 28 | ecn << 20, len(data), transport[0], 64)
    return 0x86DD, header + addresses + data


def add_vlan_tag(packet):
    return 0x8100, struct.pack("!HH", 5, packet[0]) + packet[1]


def build_frame(destination_mac, source_mac, packet):
    ether_type, data = packet
    return parse_mac(destination_mac) + parse_mac(source_mac) + struct.pack("!H", ether_type) + data


def build_vxlan_header(vni, reserved=0):
    return 4789, struct.pack("!II", 0x08000000 | reserved, vni << 8)


def build_tag_option(*tags):
    return struct.pack(f"!HBB{len(tags)}I", 0xFF01, 1, len(tags), *tags)


def build_geneve_header(vni, option=b"", flags=0):
    return 6081, struct.pack("!BBHI", len(option) // 4, flags, 0x6558, vni << 8) + option


class Injector:
    """Writes to the underlay's end of the uplink of `host`."""

    def __init__(self, host):
        self.host = host
        self.mac = host.run_shell("ip -br link show eth0").split()[2]
        with host.fleet.underlay.enter_namespace():
            self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
            self.socket.bind((f"{host.name}-eth0", 0))

    def build_packet(self, peer, header, frame, source_port=KERNEL_PORT, **ip_fields):
        udp = build_udp(header[1] + frame, source_port, header[0])
        packet = build_ipv4(udp, peer.address, self.host.address, **ip_fields)
        return build_frame(self.mac, "02:00:00:00:00:fe", packet)

    def send_packet(self, packet):
        self.socket.send(packet)


def read_frames(guest):
    """Returns the waiting frames with MARKER of a TapGuest."""
    frames = []
    while select.select([guest.descriptor], [], [], 0)[0]:
        frames.append(os.read(guest.descriptor, 65536))
    return [frame for frame in frames if MARKER in frame]


def get_counters(host):
    return host.get_status()["counters"]


def wait_for_fast_path(host, guest, send_packet):
    """Calls `send_packet` until the kernel delivers its frame to `guest`."""

    def is_delivered_by_kernel():
        count = get_counters(host)["kernel_delivered"]
        send_packet()
        return get_counters(host)["kernel_delivered"] > count

    wait_until(is_delivered_by_kernel, f"the kernel of {host.name} delivers")
    read_frames(guest)
