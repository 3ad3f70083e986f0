"""The guests of one machine. They record every frame that they send or get, and judge nothing."""

import array
import contextlib
import functools
import json
import os
import random
import select
import socket
import struct
import threading
import time
import zlib

from fleet import get_runtime_directory
from plan import (BROADCAST, CLIENT_TAG, CLOSED_PORT_FLOW, EDITED_PORT_FLOW, FIRST_SHORT_FLOW,
                  FIRST_SOURCE_PORT, KIND_FRAME, KIND_HOST_STACK, KIND_SUSPECTED, KIND_TOO_BIG,
                  KIND_UNKNOWN, SERVER_TAG, SERVICE_PORT, STATEFUL_NETWORK, UNOPENED_FLOW,
                  get_ports)
from tap_device import TapDevice, call_in_namespace
from virtio_device import RING_SIZE, VirtioDevice

STATELESS_NETWORK_FRAMES_PER_S = 7_200
STATEFUL_NETWORK_FRAMES_PER_S = 3_600
SHORT_FLOW_FRAME_COUNT = 50
# A server replies on a short connection for about 12 s after its client's last frame.
MAX_REPLY_FLOW_COUNT = 48
FLOOD_FRAMES_PER_S = 30_000
FLOWS_PER_PEER = 3
POLL_INTERVAL_S = 0.001
MIN_STALL_NS = 10_000_000
MAX_BURST = 64
MAGIC = b"PCHK"
LABEL = struct.Struct("!4sHI")
LABEL_OFFSET = 42
# An ICMP error quotes the IP packet behind its own IP and ICMP headers.
QUOTED_LABEL_OFFSET = LABEL_OFFSET + 28
IP_PROTOCOL_ICMP = 1
FRAGMENTATION_NEEDED = b"\x03\x04"
ETHERTYPE_RARP = b"\x80\x35"
ETHERTYPE_FLOOD = b"\x88\xb6"
BROADCAST_MAC = b"\xff" * 6


def get_port_socket(vm, host):
    return get_runtime_directory(host) / "ports" / f"{vm.name}.sock"


@functools.cache
def build_headers(macs, addresses, flow, ip_size):
    """Ethernet, IPv4 with DF, and UDP. `flow` selects the ports."""
    header = struct.pack("!BBHHHBBH8s", 0x45, 0, ip_size, 0, 0x4000, 64, 17, 0, addresses)
    checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
    return (macs + b"\x08\x00" + header[:10] + checksum.to_bytes(2, "big") + addresses
            + struct.pack("!HHHH", *get_ports(flow), ip_size - 20, 0))


def parse_frame(frame):
    """Returns the last four columns of a row of `received`."""
    if frame.startswith(MAGIC, LABEL_OFFSET):
        return KIND_FRAME, *LABEL.unpack_from(frame, LABEL_OFFSET)[1:], zlib.crc32(frame)
    if (frame.startswith(MAGIC, QUOTED_LABEL_OFFSET) and frame[23] == IP_PROTOCOL_ICMP
            and frame[34:36] == FRAGMENTATION_NEEDED):
        return (KIND_TOO_BIG, *LABEL.unpack_from(frame, QUOTED_LABEL_OFFSET)[1:],
                int.from_bytes(frame[40:42], "big"))
    return KIND_UNKNOWN, 0, 0, int.from_bytes(frame[12:14], "big")


class Guest:
    """Half of its frames are one flow, so that the paths' different delays can reorder them."""

    NETWORK_FRAMES_PER_S = STATELESS_NETWORK_FRAMES_PER_S

    def __init__(self, plan, vm):
        self.vm = vm
        self.device = TapDevice(vm) if vm.host in plan.kernel_hosts else VirtioDevice(
            get_port_socket(vm, vm.host))
        self.due_count = 0
        self._number = 0
        self._peers = plan.list_peers(vm)
        self.frames_per_ns = self.NETWORK_FRAMES_PER_S / (len(self._peers) + 1) / 1e9
        self._busy_peer = self._peers[vm.address_index % len(self._peers)]
        self._random = random.Random(f"{plan.seed}/{vm.name}")
        self._filler = self._random.randbytes(2048)

    def _draw_frame(self):
        """Returns the destination, or None for a broadcast, the flow and the IP size."""
        draw = self._random.random
        share = draw()
        if share < 0.05:
            return None, 0, 46 + int(draw() * 1100)
        ip_size = 1420 + int(draw() * 140) if draw() < 0.15 else 46 + int(draw() * 200)
        return *self._draw_flow(share), ip_size

    def _draw_flow(self, share):
        """Returns the destination and the flow, for a `share` from 0.05 to 1."""
        if share < 0.55:
            return self._busy_peer, 0
        return self._random.choice(self._peers), int(self._random.random() * FLOWS_PER_PEER)

    def on_frame(self, frame):
        """Only a server reacts to frames."""

    def send_frames(self, count, time_ns, sent):
        vm = self.vm
        for _ in range(min(count, MAX_BURST, self.device.count_free_buffers())):
            peer, flow, ip_size = self._draw_frame()
            mac, ip = (peer.mac, peer.ip) if peer else (BROADCAST_MAC, b"\xff" * 4)
            start = self._number % 256
            frame = (build_headers(mac + vm.mac, vm.ip + ip, flow, ip_size)
                     + LABEL.pack(MAGIC, vm.index, self._number)
                     + self._filler[start:start + ip_size - 28 - LABEL.size])
            self.device.queue_frame(frame)
            sent.extend((time_ns, vm.index, self._number, peer.index if peer else BROADCAST, flow,
                         ip_size, zlib.crc32(frame)))
            self._number += 1
        self.device.flush()


class StatefulGuest(Guest):
    """A client opens connections and a server replies on them. Both also send denied flows."""

    NETWORK_FRAMES_PER_S = STATEFUL_NETWORK_FRAMES_PER_S

    def __init__(self, plan, vm):
        super().__init__(plan, vm)
        self._servers = [peer for peer in self._peers if SERVER_TAG in peer.tags]
        self._clients = {peer.mac: peer for peer in self._peers if CLIENT_TAG in peer.tags}
        self._short_flow_frame_count = 0
        # (client's MAC address, flow) -> None, with the latest request last.
        self._requests = {}

    def _draw_flow(self, share):
        if share < 0.7 and CLIENT_TAG in self.vm.tags:
            if share < 0.4:
                return self._servers[self.vm.address_index // 2 % len(self._servers)], 1
            self._short_flow_frame_count += 1
            flow = FIRST_SHORT_FLOW + self._short_flow_frame_count // SHORT_FLOW_FRAME_COUNT
            return self._servers[flow % len(self._servers)], flow
        if share < 0.7 and self._requests:
            mac, flow = next(reversed(self._requests)) if share < 0.4 else self._random.choice(
                list(self._requests))
            return self._clients[mac], -flow
        return self._random.choice(self._peers), self._random.choice(
            (2, CLOSED_PORT_FLOW, EDITED_PORT_FLOW, -UNOPENED_FLOW))

    def on_frame(self, frame):
        source_port, destination_port = struct.unpack_from("!HH", frame, 34)
        if (destination_port == SERVICE_PORT and SERVER_TAG in self.vm.tags
                and frame[:6] == self.vm.mac and frame[6:12] in self._clients):
            request = frame[6:12], source_port - FIRST_SOURCE_PORT
            self._requests.pop(request, None)
            self._requests[request] = None
            if len(self._requests) > MAX_REPLY_FLOW_COUNT:
                del self._requests[next(iter(self._requests))]


def open_service_socket():
    listener = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    listener.bind(("", SERVICE_PORT))
    return listener


class Flooder:
    """Fills its ring with broadcasts once, and then only advances the ring's index."""

    def __init__(self, vm):
        self.device = VirtioDevice(get_port_socket(vm, vm.host))
        self.is_flooding = False
        self._frame = (BROADCAST_MAC + vm.mac + ETHERTYPE_FLOOD).ljust(64, b"\0")
        self._queued_count = 0

    def send_frames(self, count):
        count = min(count, self.device.count_free_buffers())
        new_count = min(count, RING_SIZE - self._queued_count)
        for _ in range(new_count):
            self.device.queue_frame(self._frame)
        self._queued_count += new_count
        self.device.flush(count - new_count)


class Recorder:
    """Runs in a process of its own, and takes requests from the pipe `connection`."""

    def __init__(self, plan, hosts, clock_offset_ns, connection):
        self._clock_offset_ns = clock_offset_ns
        self._connection = connection
        self._machine_index = plan.get_machine_index(hosts[0])
        self._reply_lock = threading.Lock()
        self._guests = {
            vm.index: (StatefulGuest if vm.network == STATEFUL_NETWORK else Guest)(plan, vm)
            for vm in plan.vms if vm.host in hosts}
        self._host_sockets = {host: call_in_namespace(host, open_service_socket)
                              for host in plan.kernel_hosts}
        self._socket_poller = select.epoll()
        for listener in self._host_sockets.values():
            self._socket_poller.register(listener, select.EPOLLIN)
        self._flooders = {vm.index: Flooder(vm) for vm in plan.flooders if vm.host in hosts}
        self._sent, self._received = array.array("q"), array.array("q")
        self._stream_rows, self._stalls = [], []
        self._is_sending = False
        for host in hosts:
            threading.Thread(target=self._read_event_stream, args=[host], daemon=True).start()

    def _get_time_ns(self):
        return time.monotonic_ns() + self._clock_offset_ns

    def _reply(self, key, value=None):
        with self._reply_lock:
            self._connection.send((key, value))

    def _read_event_stream(self, host):
        while True:
            with socket.socket(socket.AF_UNIX) as stream:
                try:
                    stream.connect(str(get_runtime_directory(host) / "events.sock"))
                    for line in stream.makefile("rb"):
                        if line.endswith(b"\n"):
                            self._record_host_event(json.loads(line))
                except OSError:
                    pass  # The host is down.
            time.sleep(0.02)

    def _record_host_event(self, event):
        if event["type"] == "too_big":
            _, source, number = LABEL.unpack_from(bytes.fromhex(event["headers"]), LABEL_OFFSET)
            kind = KIND_SUSPECTED if event.get("suspected") else KIND_TOO_BIG
            self._stream_rows += (self._get_time_ns(), source, kind, source, number,
                                  event["ip_mtu"])

    def run(self):
        os.setsid()
        self._reply("created")
        for guest in [*self._guests.values(), *self._flooders.values()]:
            guest.device.has_connected.wait()
        self._reply("connected")
        previous_ns = self._get_time_ns()
        while True:
            while self._connection.poll():
                key, request, *arguments = self._connection.recv()
                if request == "finish":
                    self._received.extend(self._stream_rows)
                    self._reply(key, (self._sent, self._received, self._stalls))
                    return
                self._handle_request(key, request, *arguments)
            time_ns = self._get_time_ns()
            if time_ns - previous_ns > MIN_STALL_NS:
                self._stalls.append({"type": "stall", "start_ns": previous_ns, "end_ns": time_ns,
                                     "machines": [self._machine_index]})
            self._poll_guests(time_ns - previous_ns)
            self._poll_host_sockets()
            previous_ns = time_ns
            time.sleep(POLL_INTERVAL_S)

    def _handle_request(self, key, request, *arguments):
        if request == "migrate":
            vm_index, host, downtime_s = arguments
            guest, stop_ns = self._guests[vm_index], self._get_time_ns()

            def announce_guest():
                if guest.device.count_free_buffers():
                    guest.device.queue_frame(
                        (BROADCAST_MAC + guest.vm.mac + ETHERTYPE_RARP).ljust(60, b"\0"))
                    guest.device.flush()
                self._reply(key, stop_ns)

            if isinstance(guest.device, TapDevice):
                guest.device.migrate(downtime_s, announce_guest)
            else:
                guest.device.migrate(get_port_socket(guest.vm, host), downtime_s, announce_guest)
            return
        if request in ("create_other_port", "close_other_port"):
            # Both wait for the RTNL lock, which must not stall the guests.
            change_port = getattr(self._guests[arguments[0]].device, request)
            threading.Thread(target=lambda: self._reply(key, change_port(*arguments[1:]))).start()
            return
        if request == "set_flooding":
            self._flooders[arguments[0]].is_flooding = arguments[1]
        else:
            self._is_sending = request == "start"
        self._reply(key)

    def _poll_host_sockets(self):
        if not self._socket_poller.poll(0):
            return
        for host, listener in self._host_sockets.items():
            with contextlib.suppress(BlockingIOError):
                while True:
                    _, source, number = LABEL.unpack(listener.recv(LABEL.size))
                    self._received.extend((self._get_time_ns(), host, KIND_HOST_STACK, source,
                                           number, 0))

    def _poll_guests(self, elapsed_ns):
        for guest in self._guests.values():
            if guest.device.is_stopped:
                continue
            frames = guest.device.receive_frames()
            time_ns = self._get_time_ns()
            for frame in frames:
                if frame[12:14] != ETHERTYPE_RARP:
                    columns = parse_frame(frame)
                    self._received.extend((time_ns, guest.vm.index, *columns))
                    if columns[0] == KIND_FRAME:
                        guest.on_frame(frame)
            if self._is_sending:
                count, guest.due_count = divmod(guest.due_count + elapsed_ns * guest.frames_per_ns,
                                                1)
                guest.send_frames(int(count), time_ns, self._sent)
        for index, flooder in self._flooders.items():
            for frame in flooder.device.receive_frames():
                if frame[12:14] != ETHERTYPE_FLOOD:
                    self._received.extend((self._get_time_ns(), index, *parse_frame(frame)))
            if flooder.is_flooding:
                flooder.send_frames(int(elapsed_ns * FLOOD_FRAMES_PER_S / 1e9))
