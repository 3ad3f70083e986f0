"""A small fleet of real programs in private network, mount and PID namespaces."""

import contextlib
import ctypes
import json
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
CONTROLLER_ENDPOINT = "10.255.0.254:7400"
CLONE_NEWNET = 0x40000000
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
LIBC = ctypes.CDLL(None, use_errno=True)


class SetupError(Exception):
    pass


def run_in_private_namespaces(test_function, download_files=lambda directory: None):
    """Exits with the result of test_function(is_control), or with 2 after an exception."""
    if "FLEET_DIRECTORY" not in os.environ:
        directory = tempfile.mkdtemp(prefix="fleet")
        try:
            download_files(directory)
            os.mkdir(f"{directory}/w")
            status = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--mount-proc",
                    "--kill-child",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env={**os.environ, "FLEET_DIRECTORY": f"{directory}/w"},
            )
        except SetupError as error:
            print(f"setup failed: {error}")
            status = 2
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit(status)
    try:
        run_command("mount -t tmpfs tmpfs /run && mkdir /run/netns && ip link set lo up")
        run_command(f"mount -t tmpfs tmpfs {os.environ['FLEET_DIRECTORY']}")
        status = test_function("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        status = 2
    sys.stdout.flush()
    os._exit(status)


def run_command(command, namespace=None, check=True):
    prefix = ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []
    result = subprocess.run(
        [*prefix, "sh", "-ec", command], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    if check and result.returncode != 0:
        raise SetupError(f"`{command}` exited with {result.returncode}: {result.stdout}")
    return result.stdout


def wait_until(predicate, description, timeout_s=20):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout_s} s while waiting until {description}")
        time.sleep(0.02)


@contextlib.contextmanager
def enter_namespace(name):
    with open("/proc/thread-self/ns/net") as previous, open(f"/run/netns/{name}") as target:
        if LIBC.setns(target.fileno(), CLONE_NEWNET) != 0:
            raise SetupError(f"setns({name}) failed with errno {ctypes.get_errno()}")
        try:
            yield
        finally:
            LIBC.setns(previous.fileno(), CLONE_NEWNET)


def open_socket(namespace, *arguments):
    with enter_namespace(namespace):
        result = socket.socket(*arguments)
    result.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    return result


def get_vm_mac(vm_number):
    return f"02:00:00:00:00:{vm_number:02x}"


def format_vm(vm_number, host_number, network="a", port="tap", extra_lines=""):
    interface = f'interface = "tap{vm_number}"\n' if port == "tap" else ""
    return (
        f'[[vm]]\nname = "vm{vm_number}"\nnetwork = "{network}"\nhost = "h{host_number}"\n'
        f'mac = "{get_vm_mac(vm_number)}"\nport = "{port}"\n{interface}{extra_lines}\n'
    )


class Fleet:
    """Host N has 192.0.2.N on eth0, whose peer uplinkN is on the bridge `underlay`.

    The controller is on a separate network.
    """

    def __init__(
        self,
        host_count,
        vm_entries,
        uplink_type="udp",
        config_lines="",
        mtu=1600,
        uplink_lines="",
        network_lines="",
    ):
        self.directory = Path(os.environ["FLEET_DIRECTORY"])
        self.host_numbers = range(1, host_count + 1)
        self.processes = {}
        self.mtu = mtu
        host_names = ",".join(f"h{number}" for number in self.host_numbers)
        run_command(
            f"{BIN_DIRECTORY}/overlayctl credentials {self.directory}/credentials "
            f"--host {host_names}"
        )
        run_command(
            "sysctl -qw net.ipv6.conf.default.disable_ipv6=1; "
            "ip link add underlay up type bridge; ip link add control up type bridge; "
            "ip link set control address 02:ff:00:00:00:fe; "
            "ip address add 10.255.0.254/24 dev control"
        )
        self.start_process("etcd", ["etcd", "--data-dir", self.directory / "etcd"])
        inventory = "".join(
            f'[[network]]\nname = "{name}"\nvni = {vni}\n{network_lines}\n'
            for name, vni in (("a", 100), ("b", 200))
        )
        for number in self.host_numbers:
            inventory += f'[[host]]\nname = "h{number}"\naddress = "192.0.2.{number}"\n'
            run_command(
                f"ip netns add h{number}; ip link add control{number} up master control "
                f"type veth peer name control0 netns h{number}"
            )
            run_command(
                f"ip link set lo up; ip link set control0 up; "
                f"ip address add 10.255.0.{number}/24 dev control0",
                f"h{number}",
            )
            self.create_uplink(number)
            self.write_config(number, uplink_type, config_lines, uplink_lines)
        self.start_service(
            "controller",
            [
                BIN_DIRECTORY / "overlay-controller",
                "--etcd",
                "127.0.0.1:2379",
                "--listen",
                CONTROLLER_ENDPOINT,
                "--credentials",
                self.directory / "credentials/controller",
            ],
        )
        (self.directory / "inventory.toml").write_text(inventory + "".join(vm_entries))
        self.run_overlayctl(f"apply {self.directory}/inventory.toml --accept-mtu-reduction")

    def create_uplink(self, number, options=""):
        run_command(
            f"ip link add uplink{number} up mtu {self.mtu} master underlay {options} type "
            f"veth peer name eth0 mtu {self.mtu} netns h{number} {options}; "
            f"ethtool -K uplink{number} tx off"
        )
        run_command(
            f"ip address add 192.0.2.{number}/24 dev eth0; ip link set eth0 up", f"h{number}"
        )

    def write_config(self, number, uplink_type, config_lines="", uplink_lines="", device="eth0"):
        directory = self.directory / f"h{number}"
        for name in ("run", "state"):
            (directory / name).mkdir(parents=True, exist_ok=True)
        credentials = self.directory / f"credentials/hosts/h{number}"
        interface = f'interface = "{device}"' if uplink_type == "af-xdp" else ""
        (directory / "overlayd.toml").write_text(
            f"""name = "h{number}"
address = "192.0.2.{number}"
control_key_file = "{credentials}/control.key"
state_directory = "state"
runtime_directory = "run"
{config_lines}
[controller]
endpoints = ["{CONTROLLER_ENDPOINT}"]
ca_file = "{credentials}/ca.pem"
certificate_file = "{credentials}/certificate.pem"
key_file = "{credentials}/key.pem"
[uplink]
type = "{uplink_type}"
{interface}
{uplink_lines}
"""
        )

    def start_process(self, name, arguments, **keywords):
        with open(self.directory / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                arguments, **{"stdout": log, "stderr": log, **keywords}
            )
        return self.processes[name]

    def start_service(self, name, arguments):
        """Returns once the process has sent READY=1."""
        path = f"{self.directory}/notify{time.monotonic_ns()}"
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
            listener.bind(path)
            listener.settimeout(20)
            self.start_process(name, arguments, env={**os.environ, "NOTIFY_SOCKET": path})
            try:
                while b"READY=1" not in listener.recv(4096):
                    pass
            except TimeoutError:
                raise SetupError(f"{name} is not ready: {self.read_log(name)[-2000:]}") from None

    def start_host(self, number, *arguments, program="overlayd"):
        self.start_service(
            f"h{number}",
            [
                "nsenter",
                f"--net=/run/netns/h{number}",
                BIN_DIRECTORY / program,
                "--config",
                self.directory / f"h{number}/overlayd.toml",
                *arguments,
            ],
        )

    def start_hosts(self):
        for number in self.host_numbers:
            self.start_host(number)

    def stop_host(self, number, signal_number):
        self.processes[f"h{number}"].send_signal(signal_number)
        self.processes[f"h{number}"].wait()

    def hand_over_host(self, number):
        previous_process = self.processes[f"h{number}"]
        self.start_host(number, "--handover")
        previous_process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def run_overlayctl(self, arguments, check=True):
        return run_command(
            f"{BIN_DIRECTORY}/overlayctl --controller {CONTROLLER_ENDPOINT} "
            f"--credentials {self.directory}/credentials/operator --timeout 20 "
            f"{arguments}",
            check=check,
        )

    def run_overlayd(self, number, arguments):
        return run_command(
            f"{BIN_DIRECTORY}/overlayd --config {self.directory}/h{number}/"
            f"overlayd.toml {arguments}"
        )

    def get_status(self, number):
        return json.loads(self.run_overlayd(number, "status --json"))

    def get_nonzero_counters(self, number):
        return {name: value for name, value in self.get_status(number)["counters"].items() if value}

    def get_socket_path(self, vm_number, host_number):
        return f"{self.directory}/h{host_number}/run/ports/vm{vm_number}.sock"

    def attach_guest(self, vm_number, host_number, moves_device=False, mtu=1500):
        """Creates namespace vmN with 10.0.0.N on a macvlan device, or on the TAP device itself."""
        name, tap = f"vm{vm_number}", f"tap{vm_number}"
        device = tap if moves_device else "eth0"
        run_command(f"ip netns add {name}")
        run_command(
            f"ip link set {tap} mtu {mtu}; "
            + (
                f"ip link set {tap} netns {name}"
                if moves_device
                else f"ip link add link {tap} name eth0 netns {name} type macvlan"
            ),
            f"h{host_number}",
        )
        run_command(
            f"ip link set lo up; ip link set {device} address {get_vm_mac(vm_number)} up; "
            f"ip address add 10.0.0.{vm_number}/24 dev {device}; "
            f"ip address add fd00::{vm_number}/64 dev {device} nodad",
            name,
        )


class DatagramStream:
    """One numbered UDP flow between two guests. Arrival times come from the kernel."""

    def __init__(self, source_number, destination_number, interval_s=0.002, port=9000, size=100):
        self.sent_count = 0
        # Tuples of (sequence number, send time, delay in seconds), in order of arrival.
        self.arrivals = []
        self._is_sending = self._is_receiving = True
        self._receiver = open_socket(f"vm{destination_number}", socket.AF_INET, socket.SOCK_DGRAM)
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._receiver.bind(("", port))
        self._receiver.settimeout(0.1)
        self._sender = open_socket(f"vm{source_number}", socket.AF_INET, socket.SOCK_DGRAM)
        self._threads = [
            threading.Thread(
                target=self._send_datagrams,
                daemon=True,
                args=((f"10.0.0.{destination_number}", port), interval_s, size),
            ),
            threading.Thread(target=self._receive_datagrams, daemon=True),
        ]
        for thread in self._threads:
            thread.start()

    def _send_datagrams(self, destination, interval_s, size):
        while self._is_sending:
            payload = struct.pack("<Qd", self.sent_count, time.time()).ljust(size, b"\0")
            with contextlib.suppress(OSError):
                self._sender.sendto(payload, destination)
            self.sent_count += 1
            time.sleep(interval_s)

    def _receive_datagrams(self):
        while self._is_receiving:
            with contextlib.suppress(TimeoutError):
                payload, control, _, _ = self._receiver.recvmsg(65536, 64)
                seconds, nanoseconds = struct.unpack("qq", control[0][2])
                number, send_time = struct.unpack_from("<Qd", payload)
                self.arrivals.append((number, send_time, seconds + nanoseconds / 1e9 - send_time))

    def finish_stream(self, drain_s=0.5):
        self._is_sending = False
        self._threads[0].join()
        time.sleep(drain_s)
        self._is_receiving = False
        self._threads[1].join()
        self._receiver.close()
        numbers = [arrival[0] for arrival in self.arrivals]
        highest_number, reordered_count, seen_numbers = -1, 0, set()
        for number in numbers:
            reordered_count += number < highest_number and number not in seen_numbers
            highest_number = max(highest_number, number)
            seen_numbers.add(number)
        return {
            "sent": self.sent_count,
            "lost": self.sent_count - len(seen_numbers),
            "repeated": len(numbers) - len(seen_numbers),
            "reordered": reordered_count,
            "max_delay_ms": round(1000 * max((item[2] for item in self.arrivals), default=0), 1),
        }


def count_ping_replies(source_number, destination_number, request_count=5):
    output = run_command(
        f"ping -n -c {request_count} -i 0.2 -W 1 10.0.0.{destination_number}",
        f"vm{source_number}",
        check=False,
    )
    return output.count("bytes from")


def send_router_advertisement(namespace, prefix_address):
    with enter_namespace(namespace):
        ifindex = socket.if_nametoindex("eth0")
    sender = open_socket(namespace, socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
    header = struct.pack("!BBHBBHII", 134, 0, 0, 64, 0, 0, 0, 0)
    prefix = struct.pack("!BBBBIII", 3, 4, 64, 0xC0, 86400, 14400, 0)
    sender.sendto(header + prefix + socket.inet_pton(socket.AF_INET6, prefix_address),
                  ("ff02::1", 0, 0, ifindex))
    time.sleep(0.1)
