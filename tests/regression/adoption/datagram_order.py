"""Checks the order of UDP flows with fragments, on an underlay whose paths differ in delay."""

import os
import struct
import time

from harness import SetupError, parse_mac, poll_until, wait_for_delivery
from delay_line import DelayLine, get_source_port, is_tenant_packet

FLOW_COUNT = 16
FIRST_PORT = 5000
DELAY_S = 0.05


def build_packet(identification, fragment_field, payload):
    header = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 20 + len(payload), identification,
                         fragment_field, 64, 17, 0, 10, 0, 0, 1, 10, 0, 0, 2)
    checksum = 0xFFFF - int.from_bytes(header, "big") % 0xFFFF
    return header[:10] + checksum.to_bytes(2, "big") + header[12:] + payload


def build_fragments(port, number, is_split):
    """Returns the IPv4 packets of datagram `number` of a flow. The last one ends with both."""
    datagram = struct.pack("!HHHH52xHH", port, 9000, 64, 0, port, number)
    identification = (port * 100 + number) & 0xFFFF
    if not is_split:
        return [build_packet(identification, 0, datagram)]
    return [build_packet(identification, 0x2000, datagram[:32]),
            build_packet(identification, 4, datagram[32:])]


class OrderTest:
    """The receiver is adopted unless the sender is, whose lanes then have a source port each."""

    def __init__(self, fleet, is_sender_adopted):
        self.sender, self.receiver = fleet.create_guests(1, 2)
        fleet.apply_guests(self.sender, self.receiver)
        fleet.adopt_hosts((self.sender if is_sender_adopted else self.receiver).host)
        wait_for_delivery(self.sender, self.receiver)
        self._slow_port = None
        DelayLine(self.sender.host, self.receiver.host, self._get_delay_s)

    def _get_delay_s(self, packet):
        """The path that carries the end of the first flow's first datagram is the slow one."""
        if is_tenant_packet(packet) and packet.endswith(struct.pack("!HH", FIRST_PORT, 0)):
            self._slow_port = get_source_port(packet)
        return DELAY_S if get_source_port(packet) == self._slow_port else 0

    def _is_reordered(self, port, packets):
        header = parse_mac(self.receiver.mac) + parse_mac(self.sender.mac) + b"\x08\x00"
        for packet in packets:
            os.write(self.sender.descriptor, header + packet)
        first_end, second_end = (struct.pack("!HH", port, number) for number in (0, 1))
        ends = []

        def read_ends():
            ends.extend(frame[-4:] for frame in self.receiver.read_frames())
            return first_end in ends and second_end in ends

        if not poll_until(read_ends, 5):
            raise SetupError(f"a datagram from port {port} was lost")
        time.sleep(DELAY_S)
        return ends.index(second_end) < ends.index(first_end)

    def check_flows(self, build_first_packets, build_second_packets):
        reordered_count = sum(
            self._is_reordered(port, build_first_packets(port) + build_second_packets(port))
            for port in range(FIRST_PORT, FIRST_PORT + FLOW_COUNT))
        return reordered_count > 0, f"{reordered_count} of {FLOW_COUNT} flows were reordered"
