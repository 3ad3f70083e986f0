"""Numbered UDP frames between two UdpGuests, and the faults in any sequence of numbers."""

import contextlib
import itertools
import struct
import threading
import time

from harness.namespace import poll_until


def find_faults(numbers, flow_count=1):
    """Returns the repeated and the reordered ones of `numbers`, which are in the order of arrival.
    A number belongs to the flow `number % flow_count`."""
    seen, highest_by_flow, repeated, reordered = set(), {}, [], []
    for number in numbers:
        highest = highest_by_flow.get(number % flow_count, -1)
        if number in seen:
            repeated.append(number)
        elif number < highest:
            reordered.append(number)
        highest_by_flow[number % flow_count] = max(number, highest)
        seen.add(number)
    return repeated, reordered


def count_faults(sent_count, numbers):
    """`numbers` are those of one flow, in the order of arrival."""
    repeated, reordered = find_faults(numbers)
    return {"sent": sent_count, "lost": sent_count - len(set(numbers)), "repeated": len(repeated),
            "reordered": len(reordered)}


class UdpFrameStream:
    """The packets have DF. `deliveries` has pairs of a number and a time, and `signals` has the MTU
    and the time of each ICMP too-big reply, by number."""

    # A frame whose sending raises one of these counts as sent, and so as lost.
    ignored_errors = ()
    _stream_indexes = itertools.count(1)

    def __init__(self, source, destination, rate=200, flow_count=8, ip_sizes=(100,),
                 tos_values=(0,), burst_size=1):
        self.index = next(self._stream_indexes)
        self.tag = struct.pack("!4sI", b"STRM", self.index)
        self.source, self.destination = source, destination
        self.rate, self.flow_count, self.burst_size = rate, flow_count, burst_size
        self.ip_sizes, self.tos_values = ip_sizes, tos_values
        self.send_times, self.deliveries, self.signals = [], [], {}
        self.altered_count = 0
        self.is_sending = self._is_receiving = True
        self._source_socket = source.open_socket()
        self._destination_socket = destination.open_socket()
        self._threads = [
            threading.Thread(target=target, daemon=True)
            for target in (self._send_frames, self._record_deliveries, self._record_signals)
        ]
        for thread in self._threads:
            thread.start()

    def get_size(self, number):
        return self.ip_sizes[number % len(self.ip_sizes)]

    def get_source_port(self, flow):
        return 1000 + flow

    def get_send_delay(self, start_time):
        """A sender that is late catches up."""
        return max(0, start_time + len(self.send_times) / self.rate - time.monotonic())

    def _build_frame(self, number):
        flow = number % self.flow_count
        return self.source.build_udp_frame(
            self.destination, self.get_source_port(flow), self.tag + struct.pack("!I", number),
            self.get_size(number), tos=self.tos_values[flow % len(self.tos_values)],
        )

    def _send_frames(self):
        start_time = time.monotonic()
        while self.is_sending:
            number = len(self.send_times)
            for frame in [self._build_frame(number + index) for index in range(self.burst_size)]:
                self.send_times.append(time.monotonic())
                with contextlib.suppress(*self.ignored_errors):
                    self._source_socket.send(frame)
            time.sleep(self.get_send_delay(start_time))

    def _receive_frames(self, connection):
        connection.settimeout(0.1)
        while self._is_receiving:
            with contextlib.suppress(TimeoutError, *self.ignored_errors):
                yield connection.recv(65536)

    def _record_deliveries(self):
        for frame in self._receive_frames(self._destination_socket):
            if frame[42:50] == self.tag:
                number = struct.unpack_from("!I", frame, 50)[0]
                self.deliveries.append((number, time.monotonic()))
                self.altered_count += frame != self._build_frame(number)

    def _record_signals(self):
        for frame in self._receive_frames(self._source_socket):
            if frame[23] == 1 and frame[34:36] == b"\x03\x04" and frame[70:78] == self.tag:
                number = struct.unpack_from("!I", frame, 78)[0]
                self.signals[number] = struct.unpack_from("!H", frame, 40)[0], time.monotonic()

    def finish_stream(self, drain_timeout=3):
        """Waits up to `drain_timeout` seconds for the outstanding frames, and returns the counts.
        A frame with a too-big reply is not lost."""
        self.is_sending = False
        self._threads[0].join()
        poll_until(
            lambda: len(self.deliveries) + len(self.signals) >= len(self.send_times), drain_timeout
        )
        self._is_receiving = False
        for thread in self._threads:
            thread.join()
        self._source_socket.close()
        self._destination_socket.close()
        numbers = [number for number, _ in self.deliveries]
        self.repeated, self.reordered = find_faults(numbers, self.flow_count)
        self.lost = sorted(set(range(len(self.send_times))).difference(numbers, self.signals))
        delays = [arrival - self.send_times[number] for number, arrival in self.deliveries]
        return {
            "sent": len(self.send_times),
            "delivered": len(set(numbers)),
            "signalled": len(self.signals),
            "lost": len(self.lost),
            "repeated": len(self.repeated),
            "reordered": len(self.reordered),
            "altered": self.altered_count,
            "max_delay_ms": round(1000 * max(delays, default=0)),
        }
