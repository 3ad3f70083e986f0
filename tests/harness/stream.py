"""Traffic between two guests, which runs in threads from its construction to finish_stream()."""

import contextlib
import hashlib
import os
import select
import socket
import struct
import threading
import time
import zlib
from dataclasses import dataclass, field

from harness.guest import ETHER_TYPE, SO_RCVBUFFORCE, parse_mac
from harness.namespace import poll_until, wait_until


class Stream:
    """`sent_count` and `received_count` are in the unit of the subclass."""

    def __init__(self, sender, receiver):
        self.name = f"{sender.name} to {receiver.name}"
        self.sent_count = self.received_count = 0
        self.errors = []
        self.max_gap_s = 0.0
        self._last_arrival_time = None
        self._is_sending, self._is_receiving = True, True
        self._threads = [
            threading.Thread(target=self._record_error, args=(function,), daemon=True)
            for function in (self._send, self._receive)
        ]
        for thread in self._threads:
            thread.start()

    def wait_for_progress(self):
        """Waits until something arrives that is sent after this call."""
        count = self.sent_count
        wait_until(lambda: self.errors or self._has_passed(count), f"{self.name} makes progress")
        assert not self.errors, f"{self.name}: {self.errors}"

    def _record_error(self, function):
        try:
            function()
        except OSError as error:
            self.errors.append(repr(error))

    def _record_arrival(self):
        now = time.monotonic()
        self.max_gap_s = max(self.max_gap_s, now - (self._last_arrival_time or now))
        self._last_arrival_time = now

    def _stop_threads(self, timeout_s):
        self._is_sending = False
        self._threads[0].join()
        poll_until(lambda: self.errors or self.received_count >= self.sent_count, timeout_s)
        self._is_receiving = False
        self._threads[1].join()


@dataclass
class TcpReport:
    sent_bytes: int
    received_bytes: int
    is_intact: bool
    errors: list
    max_gap_s: float

    @property
    def is_clean(self):
        return self.is_intact and self.received_bytes > 0 and not self.errors


class TcpStream(Stream):
    """One connection between Linux guests. It carries random bytes, which both ends hash."""

    BLOCK_SIZE = 32 << 10
    TIMEOUT_S = 30

    def __init__(self, sender, receiver, bytes_per_second=2 << 20, port=0, address=None):
        address = address or receiver.ipv4
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with receiver.enter_namespace():
            listener = socket.create_server((address, port), family=family)
        with listener, sender.enter_namespace():
            self._client = socket.create_connection(listener.getsockname()[:2], self.TIMEOUT_S)
            listener.settimeout(self.TIMEOUT_S)
            self._server = listener.accept()[0]
        self._interval_s = self.BLOCK_SIZE / bytes_per_second
        self._sent_hash, self._received_hash = hashlib.sha256(), hashlib.sha256()
        super().__init__(sender, receiver)

    def _has_passed(self, count):
        return self.received_count > count + self.BLOCK_SIZE

    def _send(self):
        while self._is_sending:
            block = os.urandom(self.BLOCK_SIZE)
            self._client.sendall(block)
            self._sent_hash.update(block)
            self.sent_count += len(block)
            time.sleep(self._interval_s)

    def _receive(self):
        while self._is_receiving:
            if select.select([self._server], [], [], 0.05)[0]:
                data = self._server.recv(1 << 20)
                if not data:
                    raise ConnectionError("the sender has closed the connection")
                self._record_arrival()
                self._received_hash.update(data)
                self.received_count += len(data)

    def finish_stream(self):
        self._stop_threads(self.TIMEOUT_S)
        self._client.close()
        self._server.close()
        is_intact = self._sent_hash.digest() == self._received_hash.digest()
        return TcpReport(
            self.sent_count, self.received_count, is_intact, self.errors, self.max_gap_s
        )


@dataclass
class FrameReport:
    """The lists have sequence numbers."""

    sent_count: int = 0
    lost: list = field(default_factory=list)
    duplicated: list = field(default_factory=list)
    reordered: list = field(default_factory=list)
    corrupted_count: int = 0
    errors: list = field(default_factory=list)
    max_gap_s: float = 0.0

    @property
    def is_clean(self):
        faults = (self.lost, self.duplicated, self.reordered, self.corrupted_count, self.errors)
        return self.sent_count > 0 and not any(faults)


class FrameStream(Stream):
    """Numbered Ethernet frames of one flow. A TAP guest can receive only one stream at a time."""

    def __init__(
        self, sender, receiver, frames_per_second=500, frame_size=128, destination_mac=None
    ):
        # Each frame has it directly before its number.
        self.identifier = os.urandom(4)
        self._header = (
            parse_mac(destination_mac or receiver.mac)
            + parse_mac(sender.mac)
            + struct.pack("!H", ETHER_TYPE)
            + self.identifier
        )
        self._input, self._output = self._open_descriptors(sender, receiver)
        self._interval_s, self._frame_size = 1 / frames_per_second, frame_size
        self._report = FrameReport()
        self._numbers = set()
        self._highest_number = -1
        super().__init__(sender, receiver)

    def _open_descriptors(self, sender, receiver):
        return receiver.open_frame_descriptor(), sender.open_frame_descriptor()

    def _has_passed(self, count):
        return self._highest_number > count

    def _send(self):
        while self._is_sending:
            frame = self._header + struct.pack("!I", self.sent_count)
            frame += os.urandom(self._frame_size - len(frame) - 4)
            os.write(self._output, frame + struct.pack("!I", zlib.crc32(frame)))
            self.sent_count += 1
            time.sleep(self._interval_s)

    def _receive(self):
        while self._is_receiving:
            select.select([self._input], [], [], 0.05)
            with contextlib.suppress(BlockingIOError):
                while frame := os.read(self._input, 65536):
                    if frame.startswith(self._header):
                        self._record_frame(frame)

    def _record_frame(self, frame):
        (number,) = struct.unpack_from("!I", frame, len(self._header))
        if zlib.crc32(frame[:-4]) != int.from_bytes(frame[-4:], "big"):
            self._report.corrupted_count += 1
        elif number in self._numbers:
            self._report.duplicated.append(number)
        else:
            if number < self._highest_number:
                self._report.reordered.append(number)
            self._record_arrival()
            self._highest_number = max(self._highest_number, number)
            self._numbers.add(number)
            self.received_count += 1

    def finish_stream(self, timeout_s=5):
        """Waits up to `timeout_s` for the frames that have not arrived."""
        self._stop_threads(timeout_s)
        os.close(self._input)
        os.close(self._output)
        report = self._report
        report.sent_count, report.errors = self.sent_count, self.errors
        report.lost = sorted(set(range(self.sent_count)) - self._numbers)
        report.max_gap_s = self.max_gap_s
        return report


class DatagramStream(FrameStream):
    """The same as UDP datagrams between Linux guests. Unlike those frames, they can take the fast
    path."""

    def _open_descriptors(self, sender, receiver):
        # Linux lets new packets overtake those that have waited for ARP. This entry ages as usual.
        if not sender.run_shell(f"ip neighbor show {receiver.ipv4} nud permanent"):
            sender.run_shell(
                f"ip neighbor replace {receiver.ipv4} lladdr {receiver.mac} dev eth0 nud reachable"
            )
        with receiver.enter_namespace():
            server = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        server.bind((receiver.ipv4, 0))
        with sender.enter_namespace():
            client = socket.socket(type=socket.SOCK_DGRAM)
        client.connect(server.getsockname())
        return server.detach(), client.detach()
