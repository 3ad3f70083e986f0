"""A fleet of real Overlay processes in private namespaces: etcd, one controller, hosts with TAP
ports.

The script's own network namespace is the underlay router. Host N has 10.77.N.2 behind device rN.
"""
import contextlib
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
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
CLONE_NEWNET = 0x40000000
SO_RCVBUFFORCE = 33
SOL_PACKET = 263
PACKET_IGNORE_OUTGOING = 23
ETH_P_ALL = 3
CONTROLLER_ENDPOINT = "10.77.0.1:7400"
LIBC = ctypes.CDLL(None, use_errno=True)


class SetupError(Exception):
    """A precondition of the test failed."""


def run_command(command, check=True, **options):
    arguments = command.split() if isinstance(command, str) else [str(item) for item in command]
    result = subprocess.run(arguments, capture_output=True, text=True, **options)
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited {result.returncode}: {result.stdout}{result.stderr}")
    return result


def wait_until(condition, timeout, description=None):
    """Returns the first true result. After timeout seconds, raises if description is set."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            if description:
                raise SetupError(f"timeout of {timeout} s waiting for {description}")
            break
        time.sleep(0.02)
    return result


def compute_checksum(data):
    data += b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return ~total & 0xFFFF


class Host:
    def __init__(self, fleet, number, settings, uplink_settings, mtu, inventory_settings):
        self.fleet = fleet
        self.name = f"h{number}"
        self.address = f"10.77.{number}.2"
        self.router_device = f"r{number}"
        self.inventory_settings = inventory_settings
        self.directory = fleet.directory / self.name
        self.runtime_directory = self.directory / "run"
        self.state_directory = self.directory / "state"
        self.config_path = self.directory / "overlayd.toml"
        self.log_path = self.directory / "log"
        self.process = None
        self.runtime_directory.mkdir(parents=True)
        self.state_directory.mkdir()
        run_command(f"mount -t tmpfs -o size=16m tmpfs {self.runtime_directory}")
        run_command(f"ip netns add {self.name}")
        run_command(
            f"ip link add r{number} mtu {mtu} type veth peer eth0 mtu {mtu} netns {self.name}"
        )
        run_command(f"ip address add 10.77.{number}.1/24 dev r{number}")
        run_command(f"ip link set r{number} up")
        with self.enter_namespace():
            Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
            run_command(
                "ip -batch -",
                input=f"link set lo up\nlink set eth0 up\n"
                f"address add {self.address}/24 dev eth0\n"
                f"route add default via 10.77.{number}.1\n",
            )
            # The router must see single packets, as on a physical link.
            run_command("ethtool -K eth0 tx-udp-segmentation off")
        self.write_config(settings, uplink_settings)

    def write_config(self, settings="", uplink_settings=""):
        credentials = f"../credentials/hosts/{self.name}"
        self.config_path.write_text(
            f"""name = "{self.name}"
address = "{self.address}"
state_directory = "state"
runtime_directory = "run"
control_key_file = "{credentials}/control.key"
{settings}
[controller]
endpoints = ["{CONTROLLER_ENDPOINT}"]
ca_file = "{credentials}/ca.pem"
certificate_file = "{credentials}/certificate.pem"
key_file = "{credentials}/key.pem"
[uplink]
{uplink_settings}
"""
        )

    @contextlib.contextmanager
    def enter_namespace(self):
        with open("/proc/thread-self/ns/net") as original, open(
            f"/run/netns/{self.name}"
        ) as target:
            if LIBC.setns(target.fileno(), CLONE_NEWNET) != 0:
                raise SetupError(f"setns to {self.name} failed with errno {ctypes.get_errno()}")
            try:
                yield
            finally:
                LIBC.setns(original.fileno(), CLONE_NEWNET)

    def run_command(self, command, **options):
        with self.enter_namespace():
            return run_command(command, **options)

    def launch_daemon(self, *arguments, build="overlayd", wrapper=()):
        with self.enter_namespace():
            return self.fleet.start_process(
                [*wrapper, BIN_DIRECTORY / build, "--config", self.config_path, *arguments],
                self.log_path,
            )

    def start_daemon(self, build="overlayd", wrapper=()):
        self.process = self.launch_daemon(build=build, wrapper=wrapper)
        wait_until(self.is_live, 20, f"{self.name} to become live")

    def stop_daemon(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        return self.process.wait(20)

    def cut_power(self):
        """Ends the daemon and empties the runtime directory, as a reboot does."""
        self.stop_daemon()
        for path in self.runtime_directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def hand_over(self, build="overlayd", wrapper=()):
        """Returns 0 after a handover, or the exit status of the new process."""
        successor = self.launch_daemon("--handover", build=build, wrapper=wrapper)
        wait_until(
            lambda: successor.poll() is not None or self.process.poll() is not None,
            40,
            f"the handover of {self.name}",
        )
        if successor.poll() is not None:
            return successor.returncode
        self.process = successor
        return 0

    def get_status(self):
        result = run_command(
            [BIN_DIRECTORY / "overlayd", "--config", self.config_path, "status", "--json"],
            check=False,
        )
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def is_live(self):
        status = self.get_status()
        return bool(status.get("live", status.get("is_live")))

    def get_counters(self):
        return {
            name: value for name, value in self.get_status().get("counters", {}).items() if value
        }

    def read_log(self):
        return self.log_path.read_text()


class Vm:
    """A guest that sends and receives through a packet socket on its TAP device."""

    def __init__(self, number, host, network, settings):
        self.name = f"vm{number}"
        self.host = host
        self.network = network
        self.settings = settings
        self.interface = f"tap{number}"
        self.mac = bytes([2, 0, 0, 0, number >> 8, number & 255])
        self.address = bytes([192, 168, number >> 8, number & 255])

    def open_socket(self, protocol=ETH_P_ALL):
        with self.host.enter_namespace():
            run_command(f"ip link set {self.interface} mtu 9500")
            connection = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
            connection.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
            connection.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
            connection.bind((self.interface, protocol))
        return connection

    def build_udp_frame(self, destination, source_port, payload, ip_size, flags=0x4000, tos=0):
        header = struct.pack(
            "!BBHHHBBH4s4s",
            0x45,
            tos,
            ip_size,
            0,
            flags,
            64,
            17,
            0,
            self.address,
            destination.address,
        )
        header = header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:]
        return (
            destination.mac
            + self.mac
            + b"\x08\x00"
            + header
            + struct.pack("!HHHH", source_port, 9, ip_size - 20, 0)
            + payload.ljust(ip_size - 28, b"\0")
        )


class Stream:
    """Numbered UDP frames with DF between two VMs. Records deliveries and ICMP too-big replies."""

    stream_count = 0

    def __init__(
        self,
        source,
        destination,
        rate=200,
        flow_count=8,
        ip_sizes=(100,),
        tos_values=(0,),
        burst_size=1,
    ):
        Stream.stream_count += 1
        self.tag = struct.pack("!4sI", b"STRM", Stream.stream_count)
        self.source, self.destination = source, destination
        self.rate, self.flow_count, self.burst_size = rate, flow_count, burst_size
        self.ip_sizes, self.tos_values = ip_sizes, tos_values
        self.send_times = []
        self.deliveries = []
        self.signals = {}
        self.altered_count = 0
        self.is_sending = self.is_receiving = True
        self.source_socket = source.open_socket()
        self.destination_socket = destination.open_socket()
        self.threads = [
            threading.Thread(target=target, daemon=True)
            for target in (self.send_frames, self.record_deliveries, self.record_signals)
        ]
        for thread in self.threads:
            thread.start()

    def get_size(self, number):
        return self.ip_sizes[number % len(self.ip_sizes)]

    def build_frame(self, number):
        flow = number % self.flow_count
        return self.source.build_udp_frame(
            self.destination,
            1000 + flow,
            self.tag + struct.pack("!I", number),
            self.get_size(number),
            tos=self.tos_values[flow % len(self.tos_values)],
        )

    def send_frames(self):
        start_time = time.monotonic()
        while self.is_sending:
            number = len(self.send_times)
            for frame in [self.build_frame(number + index) for index in range(self.burst_size)]:
                self.send_times.append(time.monotonic())
                self.source_socket.send(frame)
            time.sleep(max(0, start_time + len(self.send_times) / self.rate - time.monotonic()))

    def receive_frames(self, connection):
        connection.settimeout(0.1)
        while self.is_receiving:
            with contextlib.suppress(TimeoutError):
                yield connection.recv(65536)

    def record_deliveries(self):
        for frame in self.receive_frames(self.destination_socket):
            if frame[42:50] == self.tag:
                number = struct.unpack_from("!I", frame, 50)[0]
                self.deliveries.append((number, time.monotonic()))
                self.altered_count += frame != self.build_frame(number)

    def record_signals(self):
        for frame in self.receive_frames(self.source_socket):
            if frame[23] == 1 and frame[34:36] == b"\x03\x04" and frame[70:78] == self.tag:
                self.signals[struct.unpack_from("!I", frame, 78)[0]] = (
                    struct.unpack_from("!H", frame, 40)[0],
                    time.monotonic(),
                )

    def finish_stream(self, drain_timeout=3):
        """Stops sending, waits up to drain_timeout seconds for the rest, and returns the counts."""
        self.is_sending = False
        self.threads[0].join()
        wait_until(
            lambda: len(self.deliveries) + len(self.signals) >= len(self.send_times), drain_timeout
        )
        self.is_receiving = False
        for thread in self.threads:
            thread.join()
        self.source_socket.close()
        self.destination_socket.close()
        delivered, newest, self.reordered, self.repeated = set(), {}, [], []
        for number, _ in self.deliveries:
            flow = number % self.flow_count
            if number in delivered:
                self.repeated.append(number)
            elif number < newest.get(flow, -1):
                self.reordered.append(number)
            newest[flow] = max(number, newest.get(flow, -1))
            delivered.add(number)
        self.lost = [
            number
            for number in range(len(self.send_times))
            if number not in delivered and number not in self.signals
        ]
        max_delay = max(
            (arrival - self.send_times[number] for number, arrival in self.deliveries), default=0
        )
        return {
            "sent": len(self.send_times),
            "delivered": len(delivered),
            "signalled": len(self.signals),
            "lost": len(self.lost),
            "repeated": len(self.repeated),
            "reordered": len(self.reordered),
            "altered": self.altered_count,
            "max_delay_ms": round(max_delay * 1000),
        }


class Fleet:
    def __init__(self, directory):
        self.directory = directory
        self.hosts, self.vms, self.processes = [], [], []
        self.networks = {}
        self.controller = None
        run_command("ip link set lo up")
        run_command("ip address add 10.77.0.1/32 dev lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_host(self, settings="", uplink_settings="", mtu=1600, inventory_settings=""):
        self.hosts.append(
            Host(self, len(self.hosts) + 1, settings, uplink_settings, mtu, inventory_settings)
        )
        return self.hosts[-1]

    def add_vm(self, host, network="tenant", settings=""):
        self.networks.setdefault(network, "")
        self.vms.append(Vm(len(self.vms) + 1, host, network, settings))
        return self.vms[-1]

    def start_process(self, command, log_path):
        with open(log_path, "a") as log:
            self.processes.append(
                subprocess.Popen(
                    [str(item) for item in command],
                    stdout=log,
                    stderr=log,
                    stdin=subprocess.DEVNULL,
                )
            )
        return self.processes[-1]

    def write_inventory(self, extra_text=""):
        parts = [
            f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\n'
            f"{host.inventory_settings}\n"
            for host in self.hosts
        ]
        parts += [
            f'[[network]]\nname = "{name}"\nvni = {100 + index}\n{settings}\n'
            for index, (name, settings) in enumerate(self.networks.items())
        ]
        parts += [
            f'[[vm]]\nname = "{vm.name}"\nnetwork = "{vm.network}"\nhost = "{vm.host.name}"\n'
            f'mac = "{vm.mac.hex(":")}"\nport = "tap"\ninterface = "{vm.interface}"\n'
            f"{vm.settings}\n"
            for vm in self.vms
        ]
        path = self.directory / "inventory.toml"
        path.write_text("".join(parts) + extra_text)
        return path

    def run_overlayctl(self, arguments, check=True):
        environment = {
            **os.environ,
            "OVERLAY_CONTROLLER": CONTROLLER_ENDPOINT,
            "OVERLAY_CREDENTIALS": str(self.directory / "credentials" / "operator"),
        }
        return run_command(
            [BIN_DIRECTORY / "overlayctl", *arguments.split()], check=check, env=environment
        )

    def start_etcd(self):
        self.etcd = self.start_process(
            ["etcd", "--data-dir", self.directory / "etcd"], self.directory / "etcd.log"
        )

    def start_controller(self):
        self.controller = self.start_process(
            [
                BIN_DIRECTORY / "overlay-controller",
                "--listen",
                CONTROLLER_ENDPOINT,
                "--credentials",
                self.directory / "credentials" / "controller",
            ],
            self.directory / "controller.log",
        )
        wait_until(
            lambda: self.run_overlayctl("status --timeout 1", check=False).returncode == 0,
            30,
            "the controller",
        )

    def stop_controller(self):
        self.controller.kill()
        self.controller.wait()

    def start_fleet(self, stage=None, extra_inventory="", has_loss_repair=False):
        if has_loss_repair and "--without-repair" not in sys.argv:
            for name in self.networks:
                self.networks[name] += "\nloss_repair = true"
        self.start_etcd()
        inventory_path = self.write_inventory(extra_inventory)
        self.run_overlayctl(
            f"credentials {self.directory}/credentials --inventory {inventory_path} "
            "--controller-name 10.77.0.1"
        )
        self.start_controller()
        self.run_overlayctl(f"apply {inventory_path}")
        for host in self.hosts:
            if "managed = false" not in host.inventory_settings:
                host.start_daemon()
        if stage:
            self.set_stage(stage)

    def set_stage(self, stage):
        self.run_overlayctl(f"stage {stage} --all --wait --accept-mtu-reduction")

    def set_underlay_rules(self, *rules):
        """Replaces the nftables rules for the packets that the router forwards."""
        run_command(
            "nft -f -",
            input="table ip underlay {}\ndelete table ip underlay\n"
            "table ip underlay { chain filter { type filter hook forward priority 0;\n"
            + "\n".join(rules)
            + "\n}\n}\n",
        )


def run_test(test):
    """Calls test(fleet, is_control) -> (has_bug, finding) in new namespaces, and exits 0, 1 or
    2."""
    if "FLEET_DIRECTORY" not in os.environ:
        environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        with tempfile.TemporaryDirectory(prefix="overlay-") as directory:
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
                env={**environment, "FLEET_DIRECTORY": directory},
            )
        sys.exit({0: 0, 11: 1}.get(exit_status, 2))
    directory = Path(os.environ["FLEET_DIRECTORY"])
    try:
        run_command("mount -t tmpfs tmpfs /run")
        run_command(f"mount -t tmpfs tmpfs {directory}")
        has_bug, finding = test(Fleet(directory), "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        for path in [*directory.glob("*/log"), *directory.glob("controller.log")]:
            print(f"--- {path.relative_to(directory)}\n{path.read_text()[-1500:]}")
        print(f"SETUP FAILED: {error!r}", flush=True)
        os._exit(2)
    print(("BUG: " if has_bug else "OK: ") + finding, flush=True)
    # The kernel ends all other processes of the PID namespace with this one.
    os._exit(11 if has_bug else 0)
