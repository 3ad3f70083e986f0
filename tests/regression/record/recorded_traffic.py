"""Guests that record every frame that they send and receive."""

import collections
import json
import random
import socket
import struct
import threading
import time
import zlib

from harness import SetupError, VirtioDriver, get_fleet_directory, make_mac, run_command
from harness.port_guest import build_udp_packet, open_packet_socket, read_queued_frames

BROADCAST = "*"
MAGIC = b"RCRD"
LABEL = struct.Struct("!4sI")
ORIGIN = time.monotonic()

SentFrame = collections.namedtuple("SentFrame", "time source run destination flow ip_size checksum")
Delivery = collections.namedtuple("Delivery", "time receiver run number checksum")
TooBigSignal = collections.namedtuple("TooBigSignal", "time receiver number mtu is_suspected")


def get_time():
    return time.monotonic() - ORIGIN


def log_message(text):
    print(f"{get_time():8.3f} {text}\n", end="", flush=True)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class VirtioDevice(VirtioDriver):
    def __init__(self, vm_name):
        super().__init__(ring_size=2048)
        self._vm_name = vm_name

    def attach(self, host):
        path = get_fleet_directory() / host / "run" / "ports" / f"{self._vm_name}.sock"
        return self.try_connect_backend(path)

    def detach(self):
        self.stop_rings()


class TapDevice:
    """A packet socket on the TAP device that has the VM's name."""

    def __init__(self, vm_name):
        self._vm_name = vm_name
        self._socket = None
        self._unread_frames = []

    def is_connected(self):
        return self._socket is not None and self._socket.getsockname()[0] == self._vm_name

    def close_connection(self):
        self._socket = None

    def detach(self):
        self._unread_frames = self.receive_frames()
        self.close_connection()

    def attach(self, host):
        try:
            connection = open_packet_socket(host, self._vm_name, buffer_size=32 << 20)
        except OSError:
            return False
        connection.setblocking(False)
        run_command("ip", "-n", host, "link", "set", self._vm_name, "up", check=False)
        self._socket = connection
        return True

    def try_send_frame(self, frame):
        try:
            return self._socket.send(frame) > 0
        except (OSError, AttributeError):
            return False

    def receive_frames(self):
        frames, self._unread_frames = self._unread_frames, []
        connection = self._socket
        return frames + (read_queued_frames(connection) if connection else [])


class Guest:
    """A VM. `run` counts its boots, and `alias` is a further address that it uses."""

    # One lock for all guests, because it also protects the frame numbers.
    io_lock = threading.Lock()

    def __init__(self, name, network, address_index, host, **settings):
        self.name, self.network, self.host = name, network, host
        self.alias = settings.pop("alias", None)
        self.settings = settings
        self.mac = make_mac(address_index)
        self.ip = bytes([10, 0, 0, address_index])
        self.run = 0
        self.device = None
        self.is_running = False
        self.is_paused = False
        self._control_lock = threading.RLock()
        start_thread(self._maintain_connection)

    def _maintain_connection(self):
        while True:
            with self._control_lock:
                if self.device and not self.is_paused and not self.device.is_connected():
                    self.is_running |= self.device.attach(self.host)
            time.sleep(0.02)

    def start(self, host=None):
        with self._control_lock:
            self.stop()
            self.host = host or self.host
            self.run += 1
            self.is_paused = False
            is_tap = self.settings.get("port") == "tap"
            self.device = (TapDevice if is_tap else VirtioDevice)(self.name)

    def stop(self):
        with self._control_lock, self.io_lock:
            self.is_running = False
            if self.device:
                self.device.close_connection()
            self.device = None

    def pause(self):
        with self._control_lock:
            with self.io_lock:
                self.is_running, self.is_paused = False, True
            self.device.detach()

    def resume(self, host=None):
        with self._control_lock:
            self.host, self.is_paused = host or self.host, False

    def migrate(self, host, downtime_s=0.02):
        self.pause()
        time.sleep(downtime_s)
        self.resume(host)
        self.wait_until_running()

    def wait_until_running(self, timeout_s=100):
        deadline = get_time() + timeout_s
        while not self.is_running:
            if get_time() > deadline:
                raise SetupError(f"{self.name} has no port on {self.host} after {timeout_s} s")
            time.sleep(0.005)


class Traffic:
    """Sends the frames of `streams`, and records what every guest receives."""

    def __init__(self, guests):
        self.guests = guests
        self.sent, self.deliveries, self.signals, self.unknown_frames = [], [], [], []
        self.streams = []
        self.dscp_by_flow = {}
        self._filler = random.Random(1).randbytes(4096)
        start_thread(self._poll_guests)

    def add_stream(self, source, frames_per_s, draw_frame):
        """`draw_frame` returns (destination, flow, ip_size), or None to skip a frame."""
        self.streams.append([self.guests[source], frames_per_s, draw_frame, random.random()])

    def add_flow(self, source, destination, frames_per_s=100, ip_size=200, flow=0):
        self.add_stream(source, frames_per_s, lambda: (destination, flow, ip_size))

    def send_frame(self, guest, destination, flow, ip_size):
        """Flow 3 is sent to the destination's alias, and flow 4 from the source's."""
        peer = self.guests.get(destination)
        mac = b"\xff" * 6 if peer is None else (flow == 3 and peer.alias) or peer.mac
        number = len(self.sent)
        filler = self._filler[number % 256:number % 256 + ip_size - 28 - LABEL.size]
        frame = mac + ((flow == 4 and guest.alias) or guest.mac) + build_udp_packet(
            guest.ip, peer.ip if peer else b"\xff" * 4, 20000 + flow,
            LABEL.pack(MAGIC, number) + filler, ip_size, tos=self.dscp_by_flow.get(flow, 0) << 2,
        )
        if guest.device.try_send_frame(frame):
            self.sent.append(
                SentFrame(
                    get_time(), guest.name, guest.run, destination, flow, ip_size, zlib.crc32(frame)
                )
            )

    def _record_frame(self, guest, frame):
        if frame.startswith(MAGIC, 42):
            self.deliveries.append(
                Delivery(
                    get_time(),
                    guest.name,
                    guest.run,
                    LABEL.unpack_from(frame, 42)[1],
                    zlib.crc32(frame),
                )
            )
        elif frame.startswith(MAGIC, 70) and frame[23] == 1 and frame[34:36] == b"\x03\x04":
            self.signals.append(
                TooBigSignal(
                    get_time(),
                    guest.name,
                    LABEL.unpack_from(frame, 70)[1],
                    int.from_bytes(frame[40:42], "big"),
                    False,
                )
            )
        else:
            self.unknown_frames.append((get_time(), guest.name, frame[:64].hex()))

    def _poll_guests(self):
        previous_time = get_time()
        while True:
            time.sleep(0.002)
            now = get_time()
            elapsed_s, previous_time = min(now - previous_time, 0.05), now
            for guest in list(self.guests.values()):
                with guest.io_lock:
                    for frame in guest.device.receive_frames() if guest.is_running else ():
                        self._record_frame(guest, frame)
            for stream in self.streams:
                guest, frames_per_s, draw_frame, credit = stream
                count, stream[3] = divmod(credit + elapsed_s * frames_per_s, 1)
                for _ in range(int(count)):
                    with guest.io_lock:
                        if guest.is_running and (parameters := draw_frame()):
                            self.send_frame(guest, *parameters)

    def read_event_stream(self, host):
        while True:
            with socket.socket(socket.AF_UNIX) as stream:
                try:
                    stream.connect(f"{get_fleet_directory()}/{host}/run/events.sock")
                    for line in stream.makefile("rb"):
                        event = json.loads(line) if line.endswith(b"\n") else {}
                        if event.get("type") == "too_big":
                            number = LABEL.unpack_from(bytes.fromhex(event["headers"]), 42)[1]
                            self.signals.append(
                                TooBigSignal(
                                    get_time(),
                                    event["vm"],
                                    number,
                                    event["ip_mtu"],
                                    bool(event.get("suspected")),
                                )
                            )
                except OSError:
                    pass
            time.sleep(0.05)

    def list_frames(self, source, destination, start=0, end=float("inf"), flow=None):
        return [
            number
            for number, frame in enumerate(self.sent)
            if (frame.source, frame.destination) == (source, destination)
            and start <= frame.time < end
            and flow in (None, frame.flow)
        ]

    def count_frames(
        self, source, destination, start=0, end=float("inf"), flow=None, receiver=None
    ):
        """Returns how many frames were sent in [start, end), and how many `receiver` got."""
        numbers = set(self.list_frames(source, destination, start, end, flow))
        delivered = {
            delivery.number
            for delivery in self.deliveries
            if delivery.receiver == (receiver or destination)
        }
        return len(numbers), len(numbers & delivered)
