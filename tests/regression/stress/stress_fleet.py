"""Real etcd, controllers and overlayd processes on the loopback of private namespaces."""
import json
import mmap
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
ETHER_TYPE = 0x88B6
BROADCAST_MAC = b"\xff" * 6
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


def wait_until(condition, timeout_s=30, description="the condition"):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_s} s waiting for {description}")
        time.sleep(0.02)
    return value


def make_mac(number):
    return (0x020000000000 + number).to_bytes(6, "big")


def make_vm(number, host_number, network, port="tap", **keys):
    vm = {
        "name": f"v{number}",
        "network": network,
        "host": f"h{host_number}",
        "mac": make_mac(number).hex(":"),
        "port": port,
        **keys,
    }
    return {**vm, "interface": f"tap{number}"} if port == "tap" else vm


def make_host(number):
    return {"name": f"h{number}", "address": f"127.0.{1 + number // 250}.{1 + number % 250}"}


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


class Host:
    def __init__(self, fleet, number, settings):
        self.fleet = fleet
        self.name = f"h{number}"
        self.directory = fleet.directory / self.name
        self.directory.mkdir()
        self.config_path = self.directory / "overlayd.toml"
        self.runtime_directory = self.directory / "run"
        self.log_path = self.directory / "log"
        self.process = None
        credentials = fleet.credentials / "hosts" / self.name
        if not credentials.exists():
            fleet.run_ctl("credentials", fleet.credentials, "--host", self.name)
        self.config_path.write_text(
            f"""name = "{self.name}"
address = "{make_host(number)["address"]}"
state_directory = "state"
runtime_directory = "run"
control_key_file = "{credentials}/control.key"
{"" if "underlay_mtu" in settings else "underlay_mtu = 1600"}
{settings}
[controller]
endpoints = {json.dumps(fleet.endpoints)}
ca_file = "{credentials}/ca.pem"
certificate_file = "{credentials}/certificate.pem"
key_file = "{credentials}/key.pem"
"""
        )

    def launch_process(self, *arguments, wrapper=()):
        return self.fleet.start_process(
            [*wrapper, BIN_DIRECTORY / "overlayd", "--config", self.config_path, *arguments],
            self.log_path,
        )

    def start_daemon(self, wrapper=(), timeout_s=60):
        self.process = self.launch_process(wrapper=wrapper)
        wait_until(
            lambda: (self.get_status() or {}).get("is_live"), timeout_s, f"{self.name} to be live"
        )
        return self

    def hand_over(self, wrapper=(), timeout_s=60):
        """Returns 0 after a successful handover, and otherwise the new process's exit status."""
        successor = self.launch_process("--handover", wrapper=wrapper)
        wait_until(
            lambda: successor.poll() is not None or self.process.poll() is not None,
            timeout_s,
            "the end of the handover",
        )
        if successor.poll() is not None:
            return successor.returncode
        self.process = successor
        return 0

    def get_status(self):
        result = subprocess.run(
            [BIN_DIRECTORY / "overlayd", "--config", self.config_path, "status", "--json"],
            capture_output=True,
            text=True,
        )
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_drops(self):
        return {
            name: count
            for name, count in self.get_status()["counters"].items()
            if name.startswith("drop_") and count
        }

    def count_descriptors(self):
        return len(os.listdir(f"/proc/{self.process.pid}/fd"))

    def get_socket_path(self, vm_number):
        return self.runtime_directory / "ports" / f"v{vm_number}.sock"


def read_memory_mib(process, key="VmRSS"):
    for line in Path(f"/proc/{process.pid}/status").read_text().splitlines():
        if line.startswith(key + ":"):
            return int(line.split()[1]) / 1024


class Fleet:
    def __init__(self, directory):
        self.directory = directory
        self.credentials = directory / "credentials"
        self.processes = []
        self.endpoints = []
        self.controllers = {}
        self.etcd = None

    def start_process(self, command, log_path):
        with open(log_path, "a") as log:
            self.processes.append(subprocess.Popen(list(map(str, command)), stdout=log, stderr=log))
        return self.processes[-1]

    def start_control_plane(self, controller_count=1, etcd_options=()):
        self.endpoints = [f"127.0.0.1:{7400 + index}" for index in range(controller_count)]
        self.run_ctl("credentials", self.credentials)
        self.etcd = self.start_process(
            ["etcd", "--data-dir", self.directory / "etcd", *etcd_options],
            self.directory / "etcd.log",
        )
        for index in range(controller_count):
            self.start_controller(index)
        self.run_ctl("export")

    def start_controller(self, index):
        self.controllers[index] = self.start_process(
            [
                BIN_DIRECTORY / "overlay-controller",
                "--listen",
                self.endpoints[index],
                "--http-listen",
                f"127.0.0.1:{7480 + index}",
                "--credentials",
                self.credentials / "controller",
                "--etcd",
                "127.0.0.1:2379",
            ],
            self.directory / f"controller-{index}.log",
        )

    def run_ctl(self, *arguments, check=True):
        result = subprocess.run(
            [BIN_DIRECTORY / "overlayctl", *map(str, arguments)],
            capture_output=True,
            text=True,
            env={
                **os.environ,
                "OVERLAY_CONTROLLER": ",".join(self.endpoints),
                "OVERLAY_CREDENTIALS": str(self.credentials / "operator"),
            },
        )
        if check and result.returncode != 0:
            raise SetupError(f"overlayctl {arguments} exited {result.returncode}: {result.stderr}")
        return result

    def write_inventory(self, hosts, networks, vms, name="inventory.toml"):
        path = self.directory / name
        path.write_text(
            "".join(
                f"[[{kind}]]\n"
                + "".join(f"{key} = {format_value(value)}\n" for key, value in entry.items())
                for kind, entries in [("host", hosts), ("network", networks), ("vm", vms)]
                for entry in entries
            )
        )
        return path

    def apply_inventory(self, host_count, networks, vms, *options):
        hosts = [make_host(number) for number in range(1, host_count + 1)]
        return self.run_ctl("apply", self.write_inventory(hosts, networks, vms), *options)

    def add_host(self, number, settings=""):
        return Host(self, number, settings)

    def stop_processes(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()


class TapGuest:
    def __init__(self, number):
        self.mac = make_mac(number)
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.bind((f"tap{number}", ETHER_TYPE))

    def send_frame(self, destination_mac, sequence, frame_size=64):
        header = destination_mac + self.mac + struct.pack("!HId", ETHER_TYPE, sequence, time.time())
        self.socket.send(header.ljust(frame_size, b"\0"))

    def receive_frames(self):
        """Returns (sequence, one-way delay in seconds) for each queued frame, by kernel
        timestamp."""
        frames = []
        while True:
            try:
                data, control, _, _ = self.socket.recvmsg(64, 64, socket.MSG_DONTWAIT)
            except BlockingIOError:
                return frames
            seconds, nanoseconds = struct.unpack("qq", control[0][2])
            sequence, send_time = struct.unpack_from("!Id", data, 14)
            frames.append((sequence, seconds + nanoseconds / 1e9 - send_time))


class FrameStream:
    """Sends numbered frames between two TAP guests throughout a `with` block."""

    def __init__(
        self, source, destination, frames_per_second=1000, frame_size=64, drain_timeout_s=3
    ):
        self.source = source
        self.destination = destination
        self.interval_s = 1 / frames_per_second
        self.frame_size = frame_size
        self.drain_timeout_s = drain_timeout_s
        self.sent_count = 0
        self.received = []
        self.is_sending = True
        self.thread = threading.Thread(target=self.send_frames, daemon=True)

    def send_frames(self):
        start_time = time.monotonic()
        while self.is_sending:
            self.source.send_frame(self.destination.mac, self.sent_count, self.frame_size)
            self.sent_count += 1
            self.received += self.destination.receive_frames()
            time.sleep(max(0, start_time + self.sent_count * self.interval_s - time.monotonic()))

    def __enter__(self):
        self.destination.receive_frames()
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_sending = False
        self.thread.join()
        deadline = time.monotonic() + self.drain_timeout_s
        while len(self.received) < self.sent_count and time.monotonic() < deadline:
            self.received += self.destination.receive_frames()
            time.sleep(0.01)

    def get_lost_count(self):
        return self.sent_count - len({sequence for sequence, _ in self.received})

    def get_max_delay_ms(self):
        return 1000 * max((delay for _, delay in self.received), default=0)

    def format_summary(self):
        delays = sorted(1000 * delay for _, delay in self.received) or [0]
        return (
            f"{self.get_lost_count()} of {self.sent_count} frames lost, median delay "
            f"{delays[len(delays) // 2]:.1f} ms, maximum {delays[-1]:.1f} ms"
        )


class VhostGuest:
    """A vhost-user front end with a polled virtio-net driver."""

    USER_ADDRESS = 1 << 40
    NET_HEADER_SIZE = 12

    def __init__(self, number, ring_size=256, buffer_size=2048, has_receive_buffers=True):
        self.mac = make_mac(number)
        self.ring_size = ring_size
        self.buffer_size = buffer_size
        self.queue_size = -(-(32 + buffer_size) * ring_size // 4096) * 4096
        self.memory_descriptor = os.memfd_create("guest")
        os.ftruncate(self.memory_descriptor, 2 * self.queue_size)
        self.memory = mmap.mmap(self.memory_descriptor, 2 * self.queue_size)
        self.kicks = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(2)]
        self.calls = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(2)]
        self.positions = [0, 0]
        self.connection = None
        self.words = memoryview(self.memory).cast("H")
        for queue in range(2):
            base = queue * self.queue_size
            struct.pack_into("<H", self.memory, base + 16 * ring_size, 1)
            for index in range(ring_size):
                struct.pack_into(
                    "<QIHH",
                    self.memory,
                    base + 16 * index,
                    self.get_buffer_offset(queue, index),
                    buffer_size,
                    2 - 2 * queue,
                    0,
                )
                struct.pack_into("<H", self.memory, base + 16 * ring_size + 4 + 2 * index, index)
        if has_receive_buffers:
            self.publish_position(0, ring_size)

    def get_buffer_offset(self, queue, index):
        return queue * self.queue_size + 32 * self.ring_size + index * self.buffer_size

    def get_used_position(self, queue):
        return self.words[(queue * self.queue_size + 20 * self.ring_size) // 2 + 1]

    def publish_position(self, queue, position):
        self.words[(queue * self.queue_size + 16 * self.ring_size) // 2 + 1] = position & 0xFFFF
        os.eventfd_write(self.kicks[queue], 1)

    def send_request(self, request, payload=b"", *descriptors):
        socket.send_fds(
            self.connection, [struct.pack("<III", request, 1, len(payload)) + payload], descriptors
        )

    def connect_backend(self, socket_path):
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.settimeout(30)
        self.connection.connect(str(socket_path))
        self.send_request(3)
        self.send_request(2, struct.pack("<Q", 1 << 32))
        self.send_request(
            5,
            struct.pack("<IIQQQQ", 1, 0, 0, 2 * self.queue_size, self.USER_ADDRESS, 0),
            self.memory_descriptor,
        )
        for queue in range(2):
            address = self.USER_ADDRESS + queue * self.queue_size
            self.send_request(8, struct.pack("<II", queue, self.ring_size))
            self.send_request(10, struct.pack("<II", queue, self.get_used_position(queue)))
            self.send_request(
                9,
                struct.pack(
                    "<IIQQQQ",
                    queue,
                    0,
                    address,
                    address + 20 * self.ring_size,
                    address + 16 * self.ring_size,
                    0,
                ),
            )
            self.send_request(13, struct.pack("<Q", queue), self.calls[queue])
            self.send_request(12, struct.pack("<Q", queue), self.kicks[queue])
        self.send_request(1)
        if len(self.connection.recv(20)) != 20:
            raise SetupError(f"{socket_path} closed the connection")
        for kick in self.kicks:
            os.eventfd_write(kick, 1)
        return self

    def count_free_buffers(self):
        return self.ring_size - ((self.positions[1] - self.get_used_position(1)) & 0xFFFF)

    def queue_frame(self, frame):
        index = self.positions[1] % self.ring_size
        start = self.get_buffer_offset(1, index) + self.NET_HEADER_SIZE
        self.memory[start:start + len(frame)] = frame
        struct.pack_into(
            "<I", self.memory, self.queue_size + 16 * index + 8, self.NET_HEADER_SIZE + len(frame)
        )
        self.positions[1] += 1

    def flush_frames(self, repeat_count=0):
        """Publishes the queued frames, and `repeat_count` further buffers with their old frames."""
        self.positions[1] += repeat_count
        self.publish_position(1, self.positions[1])

    def send_frame(self, destination_mac, sequence, frame_size=64):
        header = destination_mac + self.mac + struct.pack("!HId", ETHER_TYPE, sequence, time.time())
        self.queue_frame(header.ljust(frame_size, b"\0"))
        self.flush_frames()

    def receive_frames(self):
        frames = []
        for _ in range((self.get_used_position(0) - self.positions[0]) & 0xFFFF):
            index, size = struct.unpack_from(
                "<II",
                self.memory,
                20 * self.ring_size + 4 + 8 * (self.positions[0] % self.ring_size),
            )
            start = self.get_buffer_offset(0, index)
            frames.append(self.memory[start + self.NET_HEADER_SIZE:start + size])
            self.positions[0] += 1
        if frames:
            self.publish_position(0, self.positions[0] + self.ring_size)
        return frames


def start_broadcast_flood(guest, frames_per_second, frame_size, duration_s):
    """Returns the process ID of a child that sends from the VhostGuest `guest`."""
    if (pid := os.fork()) != 0:
        return pid
    frame = (BROADCAST_MAC + guest.mac + b"\x88\xb5").ljust(frame_size, b"\0")
    for _ in range(guest.ring_size):
        guest.queue_frame(frame)
    guest.positions[1] = 0
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < duration_s:
        due_count = max(0, int(elapsed_s * frames_per_second) - guest.positions[1])
        guest.flush_frames(min(due_count, guest.count_free_buffers()))
        time.sleep(0.001)
    os._exit(0)


def run_test(test):
    """Calls `test(fleet)` in new namespaces. It returns (has_bug, finding)."""
    if os.environ.get("STRESS_FLEET_NAMESPACE") != "1":
        os.environ["STRESS_FLEET_NAMESPACE"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
            ],
        )
    directory = Path(tempfile.mkdtemp(prefix="overlay-stress-"))
    fleet = Fleet(directory)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug, finding = test(fleet)
        exit_status = int(has_bug)
    except Exception as error:
        traceback.print_exc()
        for log_path in sorted(directory.glob("h*/log"))[:3] + sorted(
            directory.glob("controller*.log")
        ):
            print(f"--- {log_path.relative_to(directory)}\n{log_path.read_text()[-1500:]}")
        exit_status, finding = 2, f"setup failed: {error}"
    finally:
        fleet.stop_processes()
        shutil.rmtree(directory, ignore_errors=True)
    print(finding, flush=True)
    os._exit(exit_status)
