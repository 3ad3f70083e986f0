"""A slow underlay path between two hosts of an AdoptionFleet, for kernels without netem."""

import fcntl
import os
import queue
import socket
import struct
import threading
import time

from harness import IFF_TAP_NO_PI, TUNSETIFF, run_command


def get_protocol(packet):
    return packet[23]


def get_source_port(packet):
    return int.from_bytes(packet[34:36], "big")


def is_tenant_packet(packet):
    """Returns whether `packet` is a tunnel packet without the VNI of the control messages."""
    return get_protocol(packet) == socket.IPPROTO_UDP and packet[46:49] != b"\xff\xff\xff"


class DelayLine:
    """Carries every IPv4 packet from `source` to `destination`.

    `get_delay_s(packet)` returns 0 for the fast path, the delay of the FIFO slow path, or None to
    drop the packet.
    """

    def __init__(self, source, destination, get_delay_s):
        self.get_delay_s = get_delay_s
        self._queue = queue.SimpleQueue()
        self._descriptor = os.open("/dev/net/tun", os.O_RDWR)
        name = f"delay-{source.name}"
        fcntl.ioctl(self._descriptor, TUNSETIFF,
                    struct.pack("16sH22x", name.encode(), IFF_TAP_NO_PI))
        self.bind_destination(destination)
        for function in (self._read_packets, self._send_delayed_packets):
            threading.Thread(target=function, daemon=True).start()
        run_command(
            "sh", "-ec",
            f"ip link set {name} mtu 1600 txqueuelen 10000 up; "
            f"tc qdisc add dev {source.name}-eth0 ingress; "
            f"tc filter add dev {source.name}-eth0 ingress protocol ip u32 "
            f"match ip dst {destination.address} action mirred egress redirect dev {name}")

    def bind_destination(self, destination):
        """Call it again after `destination` has rebooted."""
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self._socket.bind((f"{destination.name}-eth0", 0))

    def _read_packets(self):
        while True:
            packet = os.read(self._descriptor, 65536)
            delay_s = self.get_delay_s(packet) if packet[12:14] == b"\x08\x00" else None
            if delay_s:
                self._queue.put((time.monotonic() + delay_s, packet))
            elif delay_s is not None:
                self._socket.send(packet)

    def _send_delayed_packets(self):
        while True:
            due_time, packet = self._queue.get()
            time.sleep(max(0, due_time - time.monotonic()))
            self._socket.send(packet)
