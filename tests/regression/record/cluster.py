"""A fleet of unchanged programs in private namespaces, with guests that record every frame.

The underlay is overlay-fabric. The calling script becomes process 1 of new PID, mount and network
namespaces, so the kernel releases everything when it exits.
"""

import collections
import ctypes
import itertools
import json
import mmap
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
WORK_DIRECTORY = Path("/run/cluster")
CREDENTIALS_DIRECTORY = WORK_DIRECTORY / "credentials"
BROADCAST = "*"
MAGIC = b"RCRD"
LABEL = struct.Struct("!4sI")
CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
ORIGIN = time.monotonic()

SentFrame = collections.namedtuple("SentFrame", "time source run destination flow ip_size checksum")
Delivery = collections.namedtuple("Delivery", "time receiver run number checksum")
TooBigSignal = collections.namedtuple("TooBigSignal", "time receiver number mtu is_suspected")


class SetupError(Exception):
    pass


def get_time():
    return time.monotonic() - ORIGIN


def log_message(text):
    print(f"{get_time():8.3f} {text}\n", end="", flush=True)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def start_repairing_pair(guests):
    """Returns a Cluster of two hosts that send Geneve, whose network "red" has loss_repair."""
    cluster = Cluster(2, {"red": "vni = 100\nloss_repair = true"}, guests, replica_count=1).start()
    cluster.check_ctl("stage", "switched", "--all", "--wait")
    return cluster


def run_isolated(main):
    """Runs `main` as process 1 of new namespaces. Exits with its result, or 2 on an exception."""
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--pid",
                "--net",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: os._exit(2))
    try:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        WORK_DIRECTORY.mkdir()
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        status = 2
    sys.stdout.flush()
    os._exit(status)


RING_SIZE, BUFFER_SIZE, NET_HEADER_SIZE = 2048, 2048, 12
AVAILABLE_OFFSET, USED_OFFSET, BUFFER_OFFSET = 16 * RING_SIZE, 20 * RING_SIZE, 32 * RING_SIZE
QUEUE_SIZE = BUFFER_OFFSET + RING_SIZE * BUFFER_SIZE
USER_ADDRESS = 1 << 40
(
    GET_FEATURES,
    SET_FEATURES,
    SET_OWNER,
    SET_MEM_TABLE,
    SET_VRING_NUM,
    SET_VRING_ADDR,
    SET_VRING_BASE,
    GET_VRING_BASE,
    SET_VRING_KICK,
    SET_VRING_CALL,
) = (1, 2, 3, 5, 8, 9, 10, 11, 12, 13)


class Ring:
    """A split virtqueue whose entry i always offers buffer i."""

    def __init__(self, memory, offset, flags):
        view = memoryview(memory)[offset:offset + QUEUE_SIZE]
        self.offset = offset
        self.descriptor_words = view[:AVAILABLE_OFFSET].cast("I")
        self.available = view[AVAILABLE_OFFSET:USED_OFFSET].cast("H")
        self.used_header = view[USED_OFFSET:USED_OFFSET + 4].cast("H")
        self.used_words = view[USED_OFFSET + 4:BUFFER_OFFSET].cast("I")
        self.buffers = view[BUFFER_OFFSET:]
        self.kick_descriptor = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self.position = 0
        self.available[0] = 1
        for index in range(RING_SIZE):
            struct.pack_into(
                "<QIHH",
                view,
                16 * index,
                offset + BUFFER_OFFSET + index * BUFFER_SIZE,
                BUFFER_SIZE,
                flags,
                0,
            )
            self.available[2 + index] = index

    def publish_position(self, position):
        self.available[1] = position & 0xFFFF
        os.eventfd_write(self.kick_descriptor, 1)


class VirtioDevice:
    """A polled virtio-net driver whose vhost-user front end reconnects and migrates like QEMU's."""

    def __init__(self, vm_name):
        self._vm_name = vm_name
        self._memory_descriptor = os.memfd_create("guest")
        os.ftruncate(self._memory_descriptor, 2 * QUEUE_SIZE)
        memory = mmap.mmap(self._memory_descriptor, 2 * QUEUE_SIZE)
        self._rings = (Ring(memory, 0, 2), Ring(memory, QUEUE_SIZE, 0))
        self._rings[0].publish_position(RING_SIZE)
        self._connection = None

    def is_connected(self):
        if self._connection is not None:
            poller = select.poll()
            poller.register(self._connection, select.POLLIN)
            if poller.poll(0):
                self.close()
        return self._connection is not None

    def close(self):
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def detach(self):
        try:
            for index in range(2 if self._connection else 0):
                self._query_backend(GET_VRING_BASE, struct.pack("<II", index, 0))
        except OSError:
            pass
        self.close()

    def attach(self, host):
        self._connection = socket.socket(socket.AF_UNIX)
        try:
            self._connection.connect(f"{WORK_DIRECTORY}/{host}/run/ports/{self._vm_name}.sock")
            self._query_backend(GET_FEATURES)
            self._send_request(SET_OWNER)
            self._send_request(SET_FEATURES, struct.pack("<Q", 1 << 32))
            self._send_request(
                SET_MEM_TABLE,
                struct.pack("<IIQQQQ", 1, 0, 0, 2 * QUEUE_SIZE, USER_ADDRESS, 0),
                self._memory_descriptor,
            )
            for index, ring in enumerate(self._rings):
                address = USER_ADDRESS + ring.offset
                self._send_request(SET_VRING_NUM, struct.pack("<II", index, RING_SIZE))
                self._send_request(SET_VRING_BASE, struct.pack("<II", index, ring.used_header[1]))
                self._send_request(
                    SET_VRING_ADDR,
                    struct.pack(
                        "<IIQQQQ",
                        index,
                        0,
                        address,
                        address + USED_OFFSET,
                        address + AVAILABLE_OFFSET,
                        0,
                    ),
                )
                self._send_request(SET_VRING_CALL, struct.pack("<Q", index | 0x100))
                self._send_request(SET_VRING_KICK, struct.pack("<Q", index), ring.kick_descriptor)
            self._query_backend(GET_FEATURES)
        except OSError:
            self.close()
            return False
        for ring in self._rings:
            os.eventfd_write(ring.kick_descriptor, 1)
        return True

    def _send_request(self, request, payload=b"", *descriptors):
        socket.send_fds(
            self._connection, [struct.pack("<III", request, 1, len(payload)) + payload], descriptors
        )

    def _query_backend(self, request, payload=b""):
        self._send_request(request, payload)
        if len(self._connection.recv(20, socket.MSG_WAITALL)) < 20:
            raise ConnectionResetError(f"the backend closed during request {request}")

    def send_frame(self, frame):
        ring = self._rings[1]
        if (ring.position - ring.used_header[1]) & 0xFFFF >= RING_SIZE:
            return False
        index = ring.position % RING_SIZE
        start = index * BUFFER_SIZE + NET_HEADER_SIZE
        ring.buffers[start:start + len(frame)] = frame
        ring.descriptor_words[4 * index + 2] = NET_HEADER_SIZE + len(frame)
        ring.position += 1
        ring.publish_position(ring.position)
        return True

    def receive_frames(self):
        ring, frames = self._rings[0], []
        for _ in range((ring.used_header[1] - ring.position) & 0xFFFF):
            entry = 2 * (ring.position % RING_SIZE)
            start = ring.used_words[entry] * BUFFER_SIZE
            frames.append(
                bytes(ring.buffers[start + NET_HEADER_SIZE:start + ring.used_words[entry + 1]])
            )
            ring.position += 1
        if frames:
            ring.publish_position(ring.position + RING_SIZE)
        return frames


class TapDevice:
    """A packet socket on the TAP device that has the VM's name."""

    def __init__(self, vm_name):
        self._vm_name = vm_name
        self._socket = None
        self._unread_frames = []

    def is_connected(self):
        return self._socket is not None and self._socket.getsockname()[0] == self._vm_name

    def close(self):
        self._socket = None

    def detach(self):
        self._unread_frames = self.receive_frames()
        self.close()

    def attach(self, host):
        """Leaves the calling thread in the network namespace of `host`."""
        with open(f"/run/netns/{host}") as namespace:
            LIBC.setns(namespace.fileno(), CLONE_NEWNET)
        packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, 0)
        packet_socket.setsockopt(socket.SOL_SOCKET, 33, 32 << 20)  # SO_RCVBUFFORCE
        try:
            packet_socket.bind((self._vm_name, 3))
        except OSError:
            return False
        subprocess.run(["ip", "link", "set", self._vm_name, "up"], stderr=subprocess.DEVNULL)
        self._socket = packet_socket
        return True

    def send_frame(self, frame):
        try:
            return self._socket.send(frame) > 0
        except (OSError, AttributeError):
            return False

    def receive_frames(self):
        frames, self._unread_frames = self._unread_frames, []
        try:
            while True:
                frames.append(self._socket.recv(16384))
        except (OSError, AttributeError):
            return frames


class Guest:
    """A VM. `run` counts its boots, and `alias` is a further address that it uses."""

    # One lock for all guests, because it also protects the frame numbers.
    io_lock = threading.Lock()

    def __init__(self, name, network, address_index, host, **settings):
        self.name, self.network, self.host = name, network, host
        self.alias = settings.pop("alias", None)
        self.settings = settings
        self.mac = bytes([2, 0, 0, 0, 0, address_index])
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
                self.device.close()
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
        addresses = guest.ip + (peer.ip if peer else b"\xff" * 4)
        header = struct.pack(
            "!BBHHHBBH8s",
            0x45,
            self.dscp_by_flow.get(flow, 0) << 2,
            ip_size,
            0,
            0x4000,
            64,
            17,
            0,
            addresses,
        )
        checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
        number = len(self.sent)
        frame = (
            mac
            + ((flow == 4 and guest.alias) or guest.mac)
            + b"\x08\x00"
            + header[:10]
            + checksum.to_bytes(2, "big")
            + addresses
            + struct.pack("!HHHH", 20000 + flow, 9, ip_size - 20, 0)
            + LABEL.pack(MAGIC, number)
            + self._filler[number % 256:number % 256 + ip_size - 28 - LABEL.size]
        )
        if guest.device.send_frame(frame):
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
                    stream.connect(f"{WORK_DIRECTORY}/{host}/run/events.sock")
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


class Cluster:
    def __init__(self, host_count, networks, guests, replica_count=3, paths=None, workers=1):
        self.hosts = [f"h{index}" for index in range(host_count)]
        self.controllers = [f"c{index}" for index in range(replica_count)]
        self.members = [f"e{index}" for index in range(replica_count)]
        self.networks = networks
        self.guests = {guest.name: guest for guest in guests}
        self.paths = paths or [{"delay_us": delay_us} for delay_us in (50, 300, 1000, 2000)]
        self.workers = dict.fromkeys(self.hosts, workers)
        self.addresses = {"operator": "10.255.2.1"}
        for prefix, names in (
            ("10.64.0", self.hosts),
            ("10.255.0", self.controllers),
            ("10.255.1", self.members),
        ):
            self.addresses |= {name: f"{prefix}.{index + 1}" for index, name in enumerate(names)}
        self.processes = {}
        # For each host, an optional command prefix of overlayd, and further configuration lines.
        self.launchers, self.host_settings = {}, {}
        self.log_directory = Path(os.environ.get("LOG_DIRECTORY", WORK_DIRECTORY))
        self.log_directory.mkdir(parents=True, exist_ok=True)
        self._numbers = itertools.count()
        self._fabric_lock = threading.Lock()

    def start(self):
        for name in self.addresses:
            subprocess.run(["ip", "netns", "add", name], check=True)
        subprocess.run(
            [
                BIN_DIRECTORY / "overlayctl",
                "credentials",
                CREDENTIALS_DIRECTORY,
                "--host",
                ",".join(self.hosts),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self._start_fabric()
        for name in self.members + self.controllers:
            self.start_node(name, timeout_s=0 if name in self.members else 30)
        self.apply_inventory()
        for host in self.hosts:
            shutil.copytree(CREDENTIALS_DIRECTORY / "hosts" / host, WORK_DIRECTORY / host)
            if not self.start_node(host):
                raise SetupError(f"{host} did not start")
        self.check_ctl("wait")
        self.traffic = Traffic(self.guests)
        for host in self.hosts:
            start_thread(self.traffic.read_event_stream, host)
        for guest in self.guests.values():
            guest.start()
        for guest in self.guests.values():
            guest.wait_until_running(10)
        return self

    def _start_fabric(self):
        config = {
            "version": 1,
            "seed": 1,
            "mtu": 1600,
            "paths": self.paths,
            "control_socket": f"{WORK_DIRECTORY}/fabric.sock",
            "output_directory": str(WORK_DIRECTORY),
            "endpoints": [
                {"name": name, "address": address, "namespace": f"/run/netns/{name}"}
                for name, address in self.addresses.items()
            ],
        }
        (WORK_DIRECTORY / "fabric.json").write_text(json.dumps(config))
        self._fabric = subprocess.Popen(
            [BIN_DIRECTORY / "overlay-fabric", "--config", WORK_DIRECTORY / "fabric.json"],
            stdout=subprocess.PIPE,
        )
        if self._fabric.stdout.readline() != b"ready\n":
            raise SetupError("overlay-fabric did not start")
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(config["control_socket"])
        self._fabric_stream = connection.makefile("rw")

    def send_fabric_command(self, command, **keys):
        with self._fabric_lock:
            print(json.dumps({"command": command, **keys}), file=self._fabric_stream, flush=True)
            reply = json.loads(self._fabric_stream.readline())
        if not reply["ok"]:
            raise SetupError(f"overlay-fabric refused {command}: {reply['error']}")
        return reply

    def add_rule(self, effect, **match):
        rule_id = f"rule{next(self._numbers)}"
        self.send_fabric_command("set_rule", rule={"id": rule_id, "match": match, "effect": effect})
        log_message(f"added {rule_id}: {effect} for {match}")
        return rule_id

    def add_partition(self, sources, destinations=None, is_two_way=True):
        destinations = destinations or [name for name in self.addresses if name not in sources]
        return self.add_rule(
            {"drop": True}, sources=sources, destinations=destinations, both_directions=is_two_way
        )

    def remove_rule(self, rule_id):
        self.send_fabric_command("remove_rule", id=rule_id)
        log_message(f"removed {rule_id}")

    def format_inventory(self):
        tables = [
            f'[[host]]\nname = "{host}"\naddress = "{self.addresses[host]}"' for host in self.hosts
        ]
        tables += [f'[[network]]\nname = "{name}"\n{text}' for name, text in self.networks.items()]
        for guest in self.guests.values():
            keys = {
                "name": guest.name,
                "network": guest.network,
                "host": guest.host,
                "mac": guest.mac.hex(":"),
                **guest.settings,
            }
            if keys.get("port") == "tap":
                keys["interface"] = guest.name
            tables.append(
                "[[vm]]\n"
                + "\n".join(f"{key} = {json.dumps(value)}" for key, value in keys.items())
            )
        return "\n".join(tables) + "\n"

    def apply_inventory(self, *options, is_checked=True):
        path = WORK_DIRECTORY / "inventory.toml"
        path.write_text(self.format_inventory())
        return (self.check_ctl if is_checked else self.run_ctl)(
            "apply", path, "--accept-mtu-reduction", *options
        )

    def list_endpoints(self, names, port):
        return [f"{self.addresses[name]}:{port}" for name in random.sample(names, len(names))]

    def run_in_namespace(self, name, *arguments):
        result = subprocess.run(
            ["nsenter", f"--net=/run/netns/{name}", *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        return result.returncode, result.stdout.strip()

    def run_ctl(self, *arguments, timeout_s=20, is_logged=True):
        start = get_time()
        status, output = self.run_in_namespace(
            "operator",
            BIN_DIRECTORY / "overlayctl",
            *arguments,
            "--timeout",
            timeout_s,
            "--controller",
            ",".join(self.list_endpoints(self.controllers, 7400)),
            "--credentials",
            CREDENTIALS_DIRECTORY / "operator",
        )
        if is_logged:
            command = " ".join(str(word) for word in arguments if word != "--accept-mtu-reduction")
            log_message(
                f"overlayctl {command} (from {start:.3f}) exited {status}: "
                f"{' | '.join(' '.join(line.split()) for line in output.splitlines())[:700]}"
            )
        return status, output

    def check_ctl(self, *arguments, **keywords):
        status, output = self.run_ctl(*arguments, **keywords)
        if status != 0:
            raise SetupError(f"overlayctl {arguments} exited with {status}: {output}")
        return output

    def run_overlayd(self, host, *arguments):
        return self.run_in_namespace(
            host,
            BIN_DIRECTORY / "overlayd",
            "--config",
            WORK_DIRECTORY / host / "overlayd.toml",
            *arguments,
        )

    def get_etcd_arguments(self, name):
        return [
            "--name",
            name,
            "--data-dir",
            WORK_DIRECTORY / name,
            "--initial-advertise-peer-urls",
            f"http://{self.addresses[name]}:2380",
            "--initial-cluster",
            ",".join(f"{member}=http://{self.addresses[member]}:2380" for member in self.members),
        ]

    def _write_host_config(self, host):
        for name in ("run", "state"):
            (WORK_DIRECTORY / host / name).mkdir(exist_ok=True)
        (WORK_DIRECTORY / host / "overlayd.new").write_text(
            f"""name = "{host}"
address = "{self.addresses[host]}"
control_key_file = "control.key"
underlay_mtu = 1600
state_directory = "state"
runtime_directory = "run"
workers = {self.workers[host]}
busy_poll_us = 0
{self.host_settings.get(host, "")}
[controller]
endpoints = {json.dumps(self.list_endpoints(self.controllers, 7400))}
ca_file = "ca.pem"
certificate_file = "certificate.pem"
key_file = "key.pem"
"""
        )
        (WORK_DIRECTORY / host / "overlayd.new").rename(WORK_DIRECTORY / host / "overlayd.toml")

    def start_node(self, name, program="overlayd", is_handover=False, timeout_s=30):
        """Returns whether the process sent READY=1 within `timeout_s`."""
        address = self.addresses[name]
        if name in self.members:
            arguments = [
                "etcd",
                *self.get_etcd_arguments(name),
                "--logger",
                "zap",
                "--log-level",
                "error",
                "--listen-client-urls",
                f"http://{address}:2379",
                "--advertise-client-urls",
                f"http://{address}:2379",
                "--listen-peer-urls",
                f"http://{address}:2380",
            ]
        elif name in self.controllers:
            arguments = [
                BIN_DIRECTORY / "overlay-controller",
                "--etcd-plaintext",
                "--etcd",
                ",".join(self.list_endpoints(self.members, 2379)),
                "--listen",
                f"{address}:7400",
                "--credentials",
                CREDENTIALS_DIRECTORY / "controller",
            ]
        else:
            self._write_host_config(name)
            arguments = [
                *self.launchers.get(name, []),
                BIN_DIRECTORY / program,
                "--config",
                WORK_DIRECTORY / name / "overlayd.toml",
                *["--handover"] * is_handover,
            ]
        listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        listener.bind(f"{WORK_DIRECTORY}/notify{next(self._numbers)}.sock")
        listener.settimeout(0.05)
        with open(self.log_directory / f"{name}.log", "a") as log:
            print(f"--- start at {get_time():.3f}", file=log, flush=True)
            process = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{name}", *arguments],
                stdout=log,
                stderr=log,
                env={**os.environ, "NOTIFY_SOCKET": listener.getsockname()},
                start_new_session=True,
            )
        if not is_handover:
            self.processes[name] = process
        deadline = get_time() + timeout_s
        with listener:
            while get_time() < deadline and process.poll() is None:
                try:
                    if b"READY=1" in listener.recv(4096):
                        if is_handover:
                            self.processes[name].wait()
                            self.processes[name] = process
                        return True
                except TimeoutError:
                    pass
        return False

    def kill_node(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        return process.wait()

    def power_off(self, host):
        """Kills overlayd and the host's guests, and clears what a reboot does not keep."""
        self.kill_node(host)
        shutil.rmtree(WORK_DIRECTORY / host / "run")
        for guest in self.guests.values():
            if guest.settings.get("port") == "tap":
                self.run_in_namespace(host, "ip", "link", "delete", guest.name)
            if guest.host == host and guest.device and not guest.is_paused:
                guest.start()

    def get_state_path(self, host):
        return WORK_DIRECTORY / host / "state" / "state"

    def save_etcd_snapshot(self):
        path = WORK_DIRECTORY / f"snapshot{next(self._numbers)}.db"
        status, output = self.run_in_namespace(
            "operator",
            "etcdctl",
            "--endpoints",
            self.list_endpoints(self.members, 2379)[0],
            "snapshot",
            "save",
            path,
        )
        if status != 0:
            raise SetupError(f"etcdctl snapshot save: {output}")
        return path

    def restore_etcd_snapshot(self, path):
        """Starts an empty etcd if `path` is None."""
        for name in self.members:
            self.kill_node(name)
            shutil.rmtree(WORK_DIRECTORY / name)
        for name in self.members:
            if path:
                self.run_in_namespace(
                    name, "etcdctl", "snapshot", "restore", path, *self.get_etcd_arguments(name)
                )
            self.start_node(name, timeout_s=0)
