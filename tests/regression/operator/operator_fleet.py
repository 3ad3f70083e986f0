"""Runs etcd, controllers and hosts with TAP ports in private network, mount and PID namespaces."""
import ctypes
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

CURRENT_RELEASE = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).absolute()
IS_CONTROL = "--control" in sys.argv
CONTROLLER_ADDRESS = "10.77.0.250"
CLONE_NEWNET = 0x40000000
SO_RCVBUFFORCE = 33


class SetupError(Exception):
    pass


def run_command(*arguments, check=True, timeout=70, **options):
    result = subprocess.run(
        [str(argument) for argument in arguments],
        text=True,
        timeout=timeout,
        errors="replace",
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        **options,
    )
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.stdout}")
    return result


def wait_until(predicate, timeout=10.0):
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.05)
    return False


def require_condition(predicate, description, timeout=15.0):
    if not wait_until(predicate, timeout):
        raise SetupError(f"timeout after {timeout} s: {description}")


def get_mac(vm_index):
    return f"02:00:00:00:00:{vm_index:02x}"


def get_address(host_index):
    return f"10.77.0.{host_index}"


def open_packet_socket(namespace, interface):
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{namespace}") as target:
        libc.setns(target.fileno(), CLONE_NEWNET)
        try:
            packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
            packet_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
            packet_socket.bind((interface, 3))
        finally:
            libc.setns(original.fileno(), CLONE_NEWNET)
    packet_socket.settimeout(0.1)
    return packet_socket


def make_frame(source_vm, destination_vm, stream_id, sequence, ip_size):
    header = struct.pack(
        "!BBHHHBBH4B4B",
        0x45,
        0,
        ip_size,
        0,
        0x4000,
        64,
        17,
        0,
        10,
        0,
        0,
        source_vm,
        10,
        0,
        0,
        destination_vm,
    )
    total = sum(struct.unpack("!10H", header))
    header = (
        header[:10] + struct.pack("!H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF) + header[12:]
    )
    datagram = struct.pack("!HHHHI", stream_id, 9, ip_size - 20, 0, sequence)
    return bytes([2, 0, 0, 0, 0, destination_vm, 2, 0, 0, 0, 0, source_vm, 8, 0]) + (
        header + datagram
    ).ljust(ip_size, b"\0")


class Stream:
    """One numbered UDP flow. An endpoint is (vm_index, namespace, interface), or N for vmN on
    hN."""

    next_id = 1000

    def __init__(self, source, destination, frame_rate=200, ip_size=200):
        source, destination = (
            (end, f"h{end}", f"tap{end}") if isinstance(end, int) else end
            for end in (source, destination)
        )
        Stream.next_id += 1
        self.stream_id, self.source_vm, self.destination_vm = (
            Stream.next_id,
            source[0],
            destination[0],
        )
        self.sender, self.receiver = open_packet_socket(*source[1:]), open_packet_socket(
            *destination[1:]
        )
        self.frame_rate, self.ip_size = frame_rate, ip_size
        self.send_times, self.received, self.signalled_mtus, self.max_delay = [], [], [], 0.0
        self.is_sending = self.is_receiving = True
        self.threads = [
            threading.Thread(target=target, daemon=True)
            for target in (self.send_frames, self.receive_frames, self.receive_signals)
        ]
        for thread in self.threads:
            thread.start()

    def send_frames(self):
        while self.is_sending:
            self.send_times.append(time.monotonic())
            try:
                self.sender.send(
                    make_frame(
                        self.source_vm,
                        self.destination_vm,
                        self.stream_id,
                        len(self.send_times) - 1,
                        self.ip_size,
                    )
                )
            except OSError:
                pass
            time.sleep(1 / self.frame_rate)

    def read_frames(self, packet_socket):
        while self.is_receiving:
            try:
                frame, address = packet_socket.recvfrom(10000)
            except OSError:
                continue
            if address[2] != socket.PACKET_OUTGOING and frame[12:14] == b"\x08\x00":
                yield frame

    def receive_frames(self):
        for frame in self.read_frames(self.receiver):
            if frame[23] == 17 and struct.unpack("!H", frame[34:36])[0] == self.stream_id:
                sequence = struct.unpack("!I", frame[42:46])[0]
                self.received.append(sequence)
                self.max_delay = max(self.max_delay, time.monotonic() - self.send_times[sequence])

    def receive_signals(self):
        for frame in self.read_frames(self.sender):
            if (
                frame[23] == 1
                and frame[34:36] == b"\x03\x04"
                and frame[62:64] == struct.pack("!H", self.stream_id)
            ):
                self.signalled_mtus.append(struct.unpack("!H", frame[40:42])[0])

    def finish_stream(self, drain_seconds=1.0):
        self.is_sending = False
        self.threads[0].join()
        wait_until(
            lambda: len(self.received) + len(self.signalled_mtus) >= len(self.send_times),
            drain_seconds,
        )
        self.is_receiving = False
        return {
            "sent": len(self.send_times),
            "lost": len(self.send_times) - len(set(self.received)),
            "duplicated": len(self.received) - len(set(self.received)),
            "reordered": sum(
                later < earlier for earlier, later in zip(self.received, self.received[1:])
            ),
            "too_big": len(self.signalled_mtus),
            "max_delay_ms": round(self.max_delay * 1000),
        }


class Fleet:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.credentials = self.directory / "fleet-credentials"
        self.inventory_file = self.directory / "fleet.toml"
        self.controllers, self.daemons = {}, {}
        self.controller_count = 1
        self.ctl_release = CURRENT_RELEASE
        for command in (
            "link set lo up",
            "link add underlay type bridge",
            "link set underlay up",
            f"address add {CONTROLLER_ADDRESS}/24 dev underlay",
        ):
            run_command("ip", *command.split())

    def start_process(self, log_name, *arguments):
        with open(self.directory / f"{log_name}.log", "a") as log_file:
            return subprocess.Popen(
                [str(argument) for argument in arguments], stdout=log_file, stderr=log_file
            )

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def start_etcd(self):
        self.etcd = self.start_process(
            "etcd",
            "etcd",
            "--data-dir",
            self.directory / "etcd",
            "--listen-client-urls",
            "http://127.0.0.1:2379",
            "--advertise-client-urls",
            "http://127.0.0.1:2379",
            "--listen-peer-urls",
            "http://127.0.0.1:2380",
        )

    def start_controller(self, index=0, release=CURRENT_RELEASE, credentials=None, arguments=()):
        self.controllers[index] = self.start_process(
            f"controller{index}",
            release / "overlay-controller",
            "--listen",
            f"0.0.0.0:{7400 + index}",
            "--http-listen",
            f"127.0.0.1:{7480 + index}",
            "--etcd",
            "127.0.0.1:2379",
            "--credentials",
            credentials or self.credentials / "controller",
            *arguments,
        )

        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", 7400 + index)) == 0

        require_condition(is_listening, f"controller {index} listens", 25)

    def stop_controller(self, index=0):
        self.controllers[index].terminate()
        self.controllers.pop(index).wait()

    def get_endpoints(self):
        return [f"{CONTROLLER_ADDRESS}:{7400 + index}" for index in range(self.controller_count)]

    def get_environment(self, credentials=None):
        return dict(
            os.environ,
            OVERLAY_CONTROLLER=",".join(self.get_endpoints()),
            OVERLAY_CREDENTIALS=str(credentials or self.credentials / "operator"),
        )

    def run_ctl(self, *arguments, check=True, credentials=None):
        return run_command(
            self.ctl_release / "overlayctl",
            *arguments,
            check=check,
            env=self.get_environment(credentials),
        )

    def get_fleet_status(self):
        return json.loads(self.run_ctl("status", "--json").stdout)

    def get_metrics(self, index=0, path="metrics"):
        token = (self.credentials / "controller/dashboard.token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{7480 + index}/{path}", headers={"Authorization": f"Bearer {token}"}
        )
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(request, timeout=10)
            .read()
            .decode()
        )

    def create_host(self, index, link_mtu=1600, **config_options):
        name = f"h{index}"
        for command in (
            f"netns add {name}",
            f"link add {name} mtu {link_mtu} type veth peer eth0 mtu {link_mtu} netns {name}",
            f"link set {name} master underlay up",
            f"-n {name} link set lo up",
            f"-n {name} address add {get_address(index)}/24 dev eth0",
            f"-n {name} link set eth0 up",
        ):
            run_command("ip", *command.split())
        shutil.copytree(self.credentials / "hosts" / name, self.directory / name / "host")
        self.write_config(index, **config_options)

    def get_config_file(self, index):
        return self.directory / f"h{index}/overlayd.toml"

    def write_config(self, index, settings="", uplink="", endpoints=None, name=None):
        self.get_config_file(index).write_text(
            f"""name = "{name or f'h{index}'}"
address = "{get_address(index)}"
control_key_file = "host/control.key"
state_directory = "state"
runtime_directory = "run"
{settings}
[controller]
endpoints = {json.dumps(endpoints or self.get_endpoints())}
ca_file = "host/ca.pem"
certificate_file = "host/certificate.pem"
key_file = "host/key.pem"
[uplink]
{uplink}
"""
        )

    def make_daemon_command(self, index, release, build):
        return [
            "nsenter",
            f"--net=/run/netns/h{index}",
            release / build,
            "--config",
            self.get_config_file(index),
        ]

    def run_overlayd(self, index, *arguments, release=CURRENT_RELEASE, check=True):
        return run_command(
            *self.make_daemon_command(index, release, "overlayd"), *arguments, check=check
        )

    def get_host_status(self, index):
        result = self.run_overlayd(index, "status", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def start_daemon(
        self, index, *arguments, release=CURRENT_RELEASE, build="overlayd", should_wait=True
    ):
        process = self.start_process(
            f"h{index}", *self.make_daemon_command(index, release, build), *arguments
        )

        def is_live():
            status = self.get_host_status(index)
            return process.poll() is not None or (
                status.get("pid") == process.pid and status["is_live"]
            )

        if should_wait:
            require_condition(is_live, f"h{index} is live", 20)
            if process.poll() is not None:
                raise SetupError(
                    f"h{index} exited with {process.returncode}: "
                    f"{self.read_log(f'h{index}')[-600:]}"
                )
        self.daemons[index] = process
        return process

    def stop_daemon(self, index, signal_number=signal.SIGTERM):
        self.daemons[index].send_signal(signal_number)
        self.daemons.pop(index).wait()

    def write_inventory(self, host_count, vm_settings="", suffix=""):
        text = '[[network]]\nname = "tenant"\nvni = 7\n'
        for index in range(1, host_count + 1):
            text += (
                f'[[host]]\nname = "h{index}"\naddress = "{get_address(index)}"\n'
                f'[[vm]]\nname = "vm{index}"\nnetwork = "tenant"\nhost = "h{index}"\n'
                f'mac = "{get_mac(index)}"\nport = "tap"\ninterface = "tap{index}"\n{vm_settings}\n'
            )
        self.inventory_file.write_text(text + suffix)

    def start_fleet(
        self,
        host_count,
        release=CURRENT_RELEASE,
        controller_release=None,
        controller_count=1,
        vm_settings="",
        suffix="",
        **host_options,
    ):
        """Starts hosts h1..hN, each with the VM vmN on the TAP device tapN in the network
        `tenant`."""
        self.controller_count = controller_count
        self.ctl_release = controller_release or release
        self.start_etcd()
        self.write_inventory(host_count, vm_settings, suffix)
        self.run_ctl("credentials", self.credentials, "--inventory", self.inventory_file)
        for index in range(1, host_count + 1):
            self.create_host(index, **host_options)
        for index in range(controller_count):
            self.start_controller(index, self.ctl_release)
        self.run_ctl("apply", self.inventory_file, "--accept-mtu-reduction")
        for index in range(1, host_count + 1):
            self.start_daemon(index, release=release)
        self.run_ctl("wait", "--connected")


def run_test(test_function):
    """Calls test_function(fleet), which returns (has_bug, finding), and exits with 1, 0, or 2 on
    a setup error."""
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory(prefix="ovl") as directory:
            exit_status = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    "-u",
                    *sys.argv,
                ],
                env=dict(os.environ, FLEET_DIRECTORY=directory),
            )
        sys.exit({10: 0, 11: 1}.get(exit_status, 2))
    try:
        os.makedirs("/run/netns", exist_ok=True)
        run_command("mount", "-t", "tmpfs", "none", "/run/netns")
        run_command("mount", "-t", "tmpfs", "none", os.environ["FLEET_DIRECTORY"])
        has_bug, finding = test_function(Fleet(os.environ["FLEET_DIRECTORY"]))
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}", flush=True)
        os._exit(2)
    print(("BUG: " if has_bug else "OK: ") + finding, flush=True)
    os._exit(11 if has_bug else 10)
