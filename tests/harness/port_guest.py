"""Guests that use a packet socket on a device, such as the TAP device of a port of overlayd."""

import contextlib
import socket
import struct
import time

from harness.guest import ETHER_TYPE
from harness.namespace import open_socket

ETH_P_ALL = 3
SOL_PACKET = 263
PACKET_IGNORE_OUTGOING = 23
SO_TIMESTAMPNS = 35


def open_packet_socket(namespace_name, interface, protocol=ETH_P_ALL, **options):
    """The socket receives no frame that is sent on `interface`. See open_socket() for `options`."""
    connection = open_socket(namespace_name, socket.AF_PACKET, socket.SOCK_RAW, 0, **options)
    connection.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    connection.bind((interface, protocol))
    return connection


def read_queued_frames(connection):
    """`connection` is a non-blocking socket. A deleted device has no frames."""
    frames = []
    with contextlib.suppress(OSError):
        while True:
            frames.append(connection.recv(16384))
    return frames


def receive_timed_message(connection, size, flags=0):
    """Returns the data and its arrival time. `connection` needs SO_TIMESTAMPNS."""
    data, control, _, _ = connection.recvmsg(size, 64, flags)
    seconds, nanoseconds = struct.unpack("qq", control[0][2])
    return data, seconds + nanoseconds / 1e9


def build_numbered_frame(destination_mac, source_mac, number, frame_size=64):
    """The frame also has the current time."""
    header = destination_mac + source_mac + struct.pack("!HId", ETHER_TYPE, number, time.time())
    return header.ljust(frame_size, b"\0")


def compute_checksum(data):
    data += b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return ~total & 0xFFFF


def build_udp_packet(source, destination, source_port, payload, ip_size, flags=0x4000, tos=0):
    """Returns the EtherType and an IPv4 packet to port 9. The addresses are bytes."""
    header = struct.pack("!BBHHHBBH4s4s", 0x45, tos, ip_size, 0, flags, 64, 17, 0, source,
                         destination)
    header = header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:]
    udp_header = struct.pack("!HHHH", source_port, 9, ip_size - 20, 0)
    return b"\x08\x00" + header + udp_header + payload.ljust(ip_size - 28, b"\0")


class PortGuest:
    """Exchanges numbered frames on `interface` of the test's namespace. `mac` is bytes."""

    def __init__(self, interface, mac, **options):
        self.mac = mac
        self.socket = open_packet_socket(None, interface, ETHER_TYPE, **options)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)

    def send_frame(self, destination_mac, number, frame_size=64):
        self.socket.send(build_numbered_frame(destination_mac, self.mac, number, frame_size))

    def receive_number(self, timeout_s):
        """Returns None if no frame arrives within `timeout_s`."""
        self.socket.settimeout(timeout_s)
        with contextlib.suppress(TimeoutError):
            return struct.unpack_from("!I", self.socket.recv(64), 14)[0]

    def receive_frames(self):
        """Returns the number and the one-way delay in seconds of each queued frame."""
        frames = []
        with contextlib.suppress(BlockingIOError):
            while True:
                frame, arrival_time = receive_timed_message(self.socket, 64, socket.MSG_DONTWAIT)
                number, send_time = struct.unpack_from("!Id", frame, 14)
                frames.append((number, arrival_time - send_time))
        return frames


class UdpGuest:
    """An end of a UdpFrameStream. `mac` and `address` are bytes."""

    def __init__(self, namespace_name, interface, mac, address):
        self.namespace_name, self.interface = namespace_name, interface
        self.mac, self.address = mac, address

    def open_socket(self, protocol=ETH_P_ALL):
        return open_packet_socket(self.namespace_name, self.interface, protocol)

    def build_udp_frame(self, destination, *arguments, **options):
        """The further arguments are those of build_udp_packet(), from `source_port` on."""
        packet = build_udp_packet(self.address, destination.address, *arguments, **options)
        return destination.mac + self.mac + packet
