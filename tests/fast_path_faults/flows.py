"""Numbered UDP flows between two Linux guests, and the check of their record."""

import contextlib
import errno
import itertools
import multiprocessing
import os
import random
import select
import socket
import struct
import time
import zlib
from dataclasses import dataclass, field

from harness import poll_until, wait_until
from harness.guest import SO_RCVBUFFORCE, parse_mac

# The datagram's number, and its stream's identifier.
HEADER = struct.Struct("!I8s")
MIXED_SIZES = (16, 18, 64, 200, 500, 1100, 1200, 1400)
# The largest UDP payload of an IPv6 packet of 1,500 bytes. A larger one is sent without DF.
MAX_DF_SIZE = 1452
# The level, and the options MTU_DISCOVER and RECVERR.
IP_OPTIONS = {
    socket.AF_INET: (socket.IPPROTO_IP, 10, 11),
    socket.AF_INET6: (socket.IPPROTO_IPV6, 23, 25),
}
# Both ignore the path MTU that the guest has learned. Only the second fragments.
PMTUDISC_PROBE, PMTUDISC_OMIT = 3, 5
SO_SNDBUFFORCE, SO_MEMINFO, SK_MEMINFO_DROPS = 32, 55, 8
ETH_P_ALL = 3
BURST_SIZE = 8
SENT, HIGHEST, UNSETTLED, PHASE = range(4)
SENDING, RECEIVING, FINISHED = range(3)
CPUS = itertools.cycle(sorted(os.sched_getaffinity(0)))


@dataclass
class Record:
    """Datagram N belongs to flow N modulo `flow_count`."""

    name: str
    flow_count: int
    # (time, payload size), by number.
    sent: list = field(default_factory=list)
    # (number, time), in the order of arrival on each flow.
    arrivals: list = field(default_factory=list)
    # The MTU of the too-big signal, by number.
    signals: dict = field(default_factory=dict)
    corrupted_count: int = 0
    foreign_count: int = 0
    overflow_count: int = 0

    def list_sent(self, start_time=0, end_time=float("inf")):
        return [number for number, (sent_time, _) in enumerate(self.sent)
                if start_time <= sent_time < end_time]

    def list_delivered(self, start_time=0, end_time=float("inf")):
        """Returns the delivered datagrams among those that were sent in the interval."""
        return [number for number, _ in self.arrivals
                if start_time <= self.sent[number][0] < end_time]

    def get_ip_size(self, number):
        return self.sent[number][1] + (48 if number % self.flow_count % 2 else 28)

    def find_violations(self, lossy_intervals=(), max_fitting_size=1500):
        """Returns lists of numbers, or counts, by the name of the violation. A datagram may be lost
        if it was sent in one of `lossy_intervals`, and refused if it exceeds `max_fitting_size`."""
        delivered, highest_numbers = set(), [-1] * self.flow_count
        repeated, reordered = [], []
        for number, _ in self.arrivals:
            flow = number % self.flow_count
            if number in delivered:
                repeated.append(number)
            elif number < highest_numbers[flow]:
                reordered.append(number)
            delivered.add(number)
            highest_numbers[flow] = max(highest_numbers[flow], number)
        violations = {
            "lost": [
                number for number, (sent_time, _) in enumerate(self.sent)
                if number not in delivered and number not in self.signals
                and not any(start <= sent_time <= end for start, end in lossy_intervals)
            ],
            "repeated": repeated,
            "reordered": reordered,
            "false_signal": [
                number for number, mtu in self.signals.items()
                if number in delivered or self.get_ip_size(number) <= max(mtu, max_fitting_size)
            ],
            "corrupted": self.corrupted_count,
            "leaked": self.foreign_count,
            "socket_overflow_or_bad_checksum": self.overflow_count,
        }
        return {name: value for name, value in violations.items() if value}

    def get_max_delay(self):
        """Returns the delay in seconds, and the datagram's number."""
        return max(((arrival_time - self.sent[number][0], number)
                    for number, arrival_time in self.arrivals), default=(0, 0))


class Flows:
    """Even flows use IPv4 and odd ones IPv6. One process sends and receives from the construction
    to finish_flows(). It stays on one CPU, because a veth pair has a queue for each."""

    def __init__(self, sender, receiver, rate=2000, sizes=MIXED_SIZES, flow_count=8, port=5000,
                 addresses=None):
        self.identifier = os.urandom(8)
        self._record = Record(f"{sender.name} to {receiver.name}:{port}", flow_count)
        self._rate, self._sizes = rate, sizes
        self._clients, self._servers = [], []
        for index in range(flow_count):
            address = (addresses or (receiver.ipv4, receiver.ipv6))[index % 2]
            self._open_flow(sender, receiver, (address, port + index))
        context = multiprocessing.get_context("fork")
        self._state = context.RawArray("q", [0, -1, -1, SENDING])
        self._pipe, output = context.Pipe(duplex=False)
        self._process = context.Process(target=self._run_flows, args=(next(CPUS), output),
                                        daemon=True)
        self._process.start()
        output.close()

    @property
    def sent_count(self):
        return self._state[SENT]

    def wait_for_sent(self, count):
        count += self.sent_count
        wait_until(lambda: self.sent_count >= count, f"{self._record.name} has sent {count}", 60)

    def wait_for_progress(self):
        """Waits until a datagram arrives that is sent after this call."""
        count = self.sent_count
        wait_until(lambda: self._state[HIGHEST] > count, f"{self._record.name} makes progress")

    def wait_for_blockage(self, description):
        wait_until(lambda: self.sent_count - self._state[HIGHEST] > 1000,
                   f"{description} blocks {self._record.name}", 10)

    def stop_sending(self):
        self._state[PHASE] = RECEIVING

    def resume_sending(self):
        self._state[PHASE] = SENDING

    def wait_until_settled(self):
        """Call after stop_sending(). Waits until each datagram has arrived or got a signal."""
        self._state[UNSETTLED] = -1
        wait_until(lambda: self._state[UNSETTLED] == 0, f"{self._record.name} has settled", 10)

    def finish_flows(self, timeout_s=4):
        """Waits up to `timeout_s` for the datagrams that have neither arrived nor got a signal."""
        self.stop_sending()
        poll_until(lambda: self._state[UNSETTLED] == 0, timeout_s)
        self._state[PHASE] = FINISHED
        record = self._pipe.recv()
        self._process.join()
        for handle in self._clients + self._servers:
            handle.close()
        return record

    def _open_flow(self, sender, receiver, address):
        family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
        level, _, receive_errors = IP_OPTIONS[family]
        with receiver.enter_namespace():
            server = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        if family == socket.AF_INET6:
            server.setsockopt(level, socket.IPV6_V6ONLY, 1)
        server.bind(("", address[1]))
        with sender.enter_namespace():
            client = socket.socket(family, socket.SOCK_DGRAM)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        client.setsockopt(level, receive_errors, 1)
        # Two tenants' flows can then have the same 5-tuple.
        client.bind(("", address[1] + 20000))
        client.connect(address)
        for handle in (client, server):
            handle.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        # Held frames stay charged to their socket.
        client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 256 << 20)
        self._clients.append(client)
        self._servers.append(server)

    def _run_flows(self, cpu, output):
        os.sched_setaffinity(0, {cpu})
        generator, padding = random.Random(1), os.urandom(1 << 16)
        send_time = time.monotonic()
        while (phase := self._state[PHASE]) != FINISHED:
            now = time.monotonic()
            if now >= send_time:
                # A late process does not catch up in one burst.
                send_time = max(send_time + BURST_SIZE / self._rate, now - 0.01)
                for _ in range(BURST_SIZE if phase == SENDING else 0):
                    offset = generator.randrange(1 << 15)
                    size = generator.choice(self._sizes)
                    self._send_datagram(padding[offset:offset + size - HEADER.size - 4])
            handles = self._servers + self._clients
            for handle in select.select(handles, [], [], max(send_time - time.monotonic(), 0))[0]:
                with contextlib.suppress(BlockingIOError):
                    while True:
                        if handle in self._servers:
                            self._receive_datagram(handle)
                        else:
                            self._receive_error(handle)
            if phase == RECEIVING:
                settled_count = len(self._record.arrivals) + len(self._record.signals)
                self._state[UNSETTLED] = max(self.sent_count - settled_count, 0)
        for handle in self._servers + self._clients:
            values = struct.unpack("9I", handle.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36))
            self._record.overflow_count += values[SK_MEMINFO_DROPS]
        output.send(self._record)

    def _send_datagram(self, padding):
        number = len(self._record.sent)
        client = self._clients[number % len(self._clients)]
        data = HEADER.pack(number, self.identifier) + padding
        data += struct.pack("!I", zlib.crc32(data))
        level, discover, _ = IP_OPTIONS[client.family]
        client.setsockopt(level, discover,
                          PMTUDISC_OMIT if len(data) > MAX_DF_SIZE else PMTUDISC_PROBE)
        self._record.sent.append((time.monotonic(), len(data)))
        for _ in range(100):
            try:
                client.send(data)
                break
            except OSError as error:
                # These report an earlier datagram's ICMP error, and nothing was sent.
                if error.errno not in (errno.EMSGSIZE, errno.ECONNREFUSED, errno.EHOSTUNREACH):
                    break
        self._state[SENT] = number + 1

    def _receive_datagram(self, server):
        data = server.recv(1 << 16)
        if len(data) < HEADER.size or zlib.crc32(data[:-4]) != int.from_bytes(data[-4:], "big"):
            self._record.corrupted_count += 1
            return
        number, identifier = HEADER.unpack_from(data)
        if identifier != self.identifier:
            self._record.foreign_count += 1
            return
        self._record.arrivals.append((number, time.monotonic()))
        self._state[HIGHEST] = max(self._state[HIGHEST], number)

    def _receive_error(self, client):
        client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        data, [(_, _, error)], _, _ = client.recvmsg(64, 256,
                                                     socket.MSG_ERRQUEUE | socket.MSG_DONTWAIT)
        error_number, _, mtu = struct.unpack_from("III", error)
        if error_number == errno.EMSGSIZE and len(data) >= HEADER.size:
            number, identifier = HEADER.unpack_from(data)
            if identifier == self.identifier:
                self._record.signals[number] = mtu
            else:
                self._record.foreign_count += 1


@contextlib.contextmanager
def pause_flows(all_flows):
    """No datagram is in flight within the block."""
    for flows in all_flows:
        flows.stop_sending()
    for flows in all_flows:
        flows.wait_until_settled()
    yield
    for flows in all_flows:
        flows.resume_sending()


class Sniffer:
    """Keeps every frame on a device."""

    def __init__(self, namespace, device="eth0"):
        with namespace.enter_namespace():
            self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        self._socket.bind((device, ETH_P_ALL))
        self._frames = []

    def count_frames(self, content):
        with contextlib.suppress(BlockingIOError):
            while True:
                self._frames.append(self._socket.recv(256))
        return sum(content in frame for frame in self._frames)

    def find_frame(self, content):
        """Returns the index of the first frame with `content` that count_frames() has read."""
        return next(index for index, frame in enumerate(self._frames) if content in frame)


def compute_checksum(data):
    total = int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF
    return struct.pack("!H", (0xFFFF - total) % 0xFFFF)


def build_tcp_segment(sender, receiver, sequence_number, payload):
    """Returns a frame with only the ACK flag, which GRO may hold."""
    addresses = socket.inet_aton(sender.ipv4) + socket.inet_aton(receiver.ipv4)
    tcp = struct.pack("!HHIIBBH4x", 7000, 7000, sequence_number, 1, 5 << 4, 0x10, 1000) + payload
    checksum = compute_checksum(addresses + struct.pack("!HH", socket.IPPROTO_TCP, len(tcp)) + tcp)
    ip = struct.pack("!BxHHHBB", 0x45, 20 + len(tcp), 0, 0x4000, 64, socket.IPPROTO_TCP)
    return (parse_mac(receiver.mac) + parse_mac(sender.mac) + b"\x08\x00" + ip
            + compute_checksum(ip + addresses) + addresses + tcp[:16] + checksum + tcp[18:])
