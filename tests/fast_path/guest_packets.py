"""The table of packets for test_packet_fields.py, as a virtio-net guest writes them."""

import socket
import struct
from dataclasses import dataclass

from harness import parse_mac

ICMP, IP_IN_IP, TCP, UDP = 1, 4, 6, 17
CHECKSUM_OFFSETS = {ICMP: 2, TCP: 16, UDP: 6}
SEGMENT_SIZE = 1000


def compute_checksum(data):
    return 0xFFFF - (int.from_bytes(data + bytes(len(data) % 2), "big") - 1) % 0xFFFF - 1


@dataclass(frozen=True)
class Packet:
    """Packets that differ only in `payload_size` or `has_ip_option` are of one flow."""

    protocol: int
    payload_size: int
    is_ipv6: bool = False
    has_offload: bool = False
    vlan_tag: int | None = None
    traffic_class: int = 0
    has_ip_option: bool = False
    # The guest's own tunnel, IP_IN_IP or UDP.
    tunnel_protocol: int | None = None

    @property
    def flow(self):
        return self.protocol, self.is_ipv6, self.vlan_tag, self.tunnel_protocol

    @property
    def segment_count(self):
        return -(-self.payload_size // SEGMENT_SIZE) if self.has_offload else 1

    def build_ip_header(self, protocol, payload_size):
        if self.is_ipv6:
            return struct.pack("!IHBB", 6 << 28 | self.traffic_class << 20, payload_size, protocol,
                               64) + self.get_addresses()
        option = b"\1\1\1\1" * self.has_ip_option
        header = struct.pack("!BBHHHBBH", 0x45 + self.has_ip_option, self.traffic_class,
                             20 + len(option) + payload_size, 7, 0x4000, 64, protocol, 0)
        header += self.get_addresses() + option
        return header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:]

    def get_addresses(self):
        family = socket.AF_INET6 if self.is_ipv6 else socket.AF_INET
        prefix = "fd00::" if self.is_ipv6 else "10.0.0."
        return b"".join(socket.inet_pton(family, f"{prefix}{number}") for number in (1, 2))

    def build_transport(self):
        header = {ICMP: struct.pack("!BBHI", 8, 0, 0, 1),
                  TCP: struct.pack("!HHIIBBHHH", 40000, 80, 1, 1, 0x50, 0x18, 1000, 0, 0),
                  UDP: struct.pack("!HHHH", 40000, 53, 8 + self.payload_size, 0)}[self.protocol]
        transport = header + bytes(index % 251 for index in range(self.payload_size))
        pseudo_header = self.get_addresses() + struct.pack("!HH", self.protocol, len(transport))
        checksum = (compute_checksum(pseudo_header) ^ 0xFFFF if self.has_offload else
                    compute_checksum(pseudo_header * (self.protocol != ICMP) + transport))
        offset = CHECKSUM_OFFSETS[self.protocol]
        return transport[:offset] + struct.pack("!H", checksum) + transport[offset + 2:]

    def build_packet(self, sender, receiver):
        """Returns the virtio-net header and the frame."""
        transport = self.build_transport()
        packet = self.build_ip_header(self.protocol, len(transport)) + transport
        if self.tunnel_protocol == UDP:
            packet = struct.pack("!HHHH", 50000, 5555, 8 + len(packet), 0) + packet
        if self.tunnel_protocol is not None:
            packet = self.build_ip_header(self.tunnel_protocol, len(packet)) + packet
        tag = b"" if self.vlan_tag is None else struct.pack("!HH", 0x8100, self.vlan_tag)
        frame = (parse_mac(receiver.mac) + parse_mac(sender.mac) + tag
                 + (b"\x86\xdd" if self.is_ipv6 else b"\x08\x00") + packet)
        gso_type = (4 if self.is_ipv6 else 1) * (self.segment_count > 1)
        return struct.pack("<BBHHHH", self.has_offload, gso_type, len(frame) - self.payload_size,
                           SEGMENT_SIZE * (gso_type != 0), len(frame) - len(transport),
                           CHECKSUM_OFFSETS[self.protocol]) + frame


PACKETS = [
    *(Packet(protocol, size, is_ipv6, has_offload)
      for protocol, size in ((UDP, 40), (UDP, 900), (TCP, 40), (TCP, 900))
      for is_ipv6 in (False, True) for has_offload in (False, True)),
    *(Packet(TCP, size, is_ipv6, True, vlan_tag) for size in (40, 2500)
      for is_ipv6, vlan_tag in ((False, None), (True, None), (False, 5), (True, 0xA000))),
    Packet(TCP, 2500, has_offload=True, has_ip_option=True),
    Packet(UDP, 40, has_ip_option=True),
    Packet(UDP, 40, traffic_class=0xB8),
    Packet(TCP, 40, is_ipv6=True, traffic_class=0x22),
    Packet(ICMP, 40),
    *(Packet(UDP, 200, has_offload=has_offload, tunnel_protocol=tunnel_protocol)
      for has_offload in (False, True) for tunnel_protocol in (IP_IN_IP, UDP)),
]
