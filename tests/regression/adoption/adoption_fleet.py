"""A fleet of kernel VXLAN hosts with etcd, a controller and overlayd, in private namespaces.

`run_scenario(function)` re-executes the calling script as process 1 of new PID, mount and network
namespaces, so the kernel releases every process and device when the script ends.
"""

import contextlib
import ctypes
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve()
CONTROLLER_ENDPOINT = "192.0.2.250:7400"
ETHER_TYPE = b"\x88\xb6"
BROADCAST_MAC = "ff:ff:ff:ff:ff:ff"
ARRIVAL_QUEUE_LENGTH = 32767
TUNSETIFF = 0x400454CA
IFF_TAP_NO_PI = 0x1002
LIBC = ctypes.CDLL(None, use_errno=True)


class SetupError(Exception):
    """A step before the trigger has failed."""


def run_command(*arguments, check=True, input_text=None, timeout_s=60):
    result = subprocess.run(
        [str(argument) for argument in arguments],
        capture_output=True,
        text=True,
        input=input_text,
        timeout=timeout_s,
    )
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited {result.returncode}: {result.stdout}{result.stderr}")
    return result


def poll_until(predicate, timeout_s):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def wait_until(predicate, description, timeout_s=20):
    if not poll_until(predicate, timeout_s):
        raise SetupError(f"timeout after {timeout_s} s waiting until {description}")


def parse_mac(text):
    return bytes.fromhex(text.replace(":", ""))


@contextlib.contextmanager
def enter_namespace(name):
    with open("/proc/thread-self/ns/net") as original, open(f"/run/netns/{name}") as target:
        if LIBC.setns(target.fileno(), 0) != 0:
            raise SetupError(f"setns({name}) failed with errno {ctypes.get_errno()}")
        try:
            yield
        finally:
            LIBC.setns(original.fileno(), 0)


class Namespace:
    def __init__(self, name):
        self.name = name
        run_command("ip", "netns", "add", name)
        self.run_shell("ip link set lo up")

    def run_command(self, *arguments, **options):
        return run_command("ip", "netns", "exec", self.name, *arguments, **options)

    def run_shell(self, script, **options):
        return self.run_command("sh", "-ec", script, **options).stdout

    def start_process(self, *arguments, **options):
        return subprocess.Popen(["ip", "netns", "exec", self.name, *map(str, arguments)], **options)


class Host(Namespace):
    def __init__(self, fleet, name, address, uses_default_paths):
        super().__init__(name)
        self.address = address
        self.directory = fleet.directory / name
        self.state_directory = self.directory / "state"
        self.runtime_directory = self.directory / "run"
        self.config_path = self.directory / "overlayd.toml"
        self.log_path = self.directory / "log"
        self.daemon = None
        self.directory.mkdir()
        if uses_default_paths:
            # Private overlay mounts keep the machine's own /etc and /var/lib unchanged.
            for index, path in enumerate(("/etc", "/var/lib")):
                upper, work = (self.directory / f"{kind}{index}" for kind in ("upper", "work"))
                upper.mkdir()
                work.mkdir()
                run_command(
                    "mount",
                    "-t",
                    "overlay",
                    "-o",
                    f"lowerdir={path},upperdir={upper},workdir={work}",
                    "overlay",
                    path,
                )
            self.state_directory = Path("/var/lib/overlayd")
            self.runtime_directory = Path("/run/overlayd")
            self.config_path = Path("/etc/overlay/overlayd.toml")
            for path in (self.state_directory, self.config_path.parent):
                path.mkdir(exist_ok=True)
                run_command("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", path)
        credentials = fleet.directory / "credentials" / "hosts" / name
        self.config_path.write_text(
            f"""name = "{name}"
address = "{address}"
control_key_file = "{credentials}/control.key"
state_directory = "{self.state_directory}"
runtime_directory = "{self.runtime_directory}"
[uplink]
vxlan_receive_port = 14789
[controller]
endpoints = ["{CONTROLLER_ENDPOINT}"]
ca_file = "{credentials}/ca.pem"
certificate_file = "{credentials}/certificate.pem"
key_file = "{credentials}/key.pem"
"""
        )
        self.create_uplink()
        self.add_address()

    def create_uplink(self):
        run_command(
            "ip",
            "link",
            "add",
            f"to-{self.name}",
            "mtu",
            1600,
            "master",
            "underlay",
            "up",
            "type",
            "veth",
            "peer",
            "eth0",
            "mtu",
            1600,
            "netns",
            self.name,
            "address",
            f"02:00:00:00:02:{int(self.address.split('.')[3]):02x}",
        )
        self.run_shell("ip link set eth0 up")

    def add_address(self, device="eth0"):
        self.run_shell(f"ip address add {self.address}/24 dev {device}")

    def create_vxlan_device(self, vni, options=""):
        self.run_shell(
            f"ip link add vxlan{vni} mtu 1500 master br{vni} up type vxlan id {vni} "
            f"dstport 4789 local {self.address} {options}"
        )

    def create_network(self, vni, vxlan_options="", bridge_options=""):
        self.run_shell(f"ip link add br{vni} up type bridge {bridge_options}")
        self.create_vxlan_device(vni, vxlan_options)

    def start_daemon(self, *options, waits=True, prefix=(), build="overlayd"):
        with self.log_path.open("a") as log:
            self.daemon = self.start_process(
                *prefix,
                BIN_DIRECTORY / build,
                "--config",
                self.config_path,
                *options,
                stdout=log,
                stderr=log,
            )
        if waits:
            wait_until(
                lambda: (status := self.get_status()).get("is_live") and status["is_connected"],
                f"overlayd on {self.name} is live",
            )

    def stop_daemon(self, signal_number=signal.SIGTERM):
        self.daemon.send_signal(signal_number)
        self.daemon.wait()

    def get_status(self):
        result = self.run_command(
            BIN_DIRECTORY / "overlayd",
            "--config",
            self.config_path,
            "status",
            "--json",
            check=False,
        )
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def run_adopt(self, command, *arguments, **options):
        if command in ("take-over", "hand-back"):
            arguments += ("--runtime-directory", self.runtime_directory)
        return self.run_command(
            BIN_DIRECTORY / "overlay-adopt", command, "--host", self.name, *arguments, **options
        )

    def get_owner(self):
        output = self.run_command(BIN_DIRECTORY / "overlay-adopt", "--json", "status").stdout
        return json.loads(output)["owner"]

    def reboot_kernel(self):
        """Replaces the network namespace and empties the runtime directory. Starts no overlayd."""
        self.stop_daemon(signal.SIGKILL)
        run_command("ip", "link", "delete", f"to-{self.name}")
        run_command("ip", "netns", "delete", self.name)
        shutil.rmtree(self.runtime_directory)
        Namespace.__init__(self, self.name)
        self.create_uplink()
        self.add_address()


class TapGuest:
    """A guest on a TAP device that has libvirt's port address by default. It exchanges numbered
    frames."""

    def __init__(self, host, vni, mac, port, port_address=None, tap_flags=IFF_TAP_NO_PI):
        self.host, self.vni, self.mac, self.port = host, vni, mac, port
        with enter_namespace(host.name):
            self.descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH22x", port.encode(), tap_flags))
        host.run_shell(
            f"ip link set dev {port} address {port_address or 'fe' + mac[2:]} " f"master br{vni} up"
        )
        # overlayd looks for the descriptor among the processes of its own network namespace.
        self._hypervisor = host.start_process(
            "cat", stdin=subprocess.PIPE, pass_fds=[self.descriptor]
        )

    def wait_for_arrival_port(self):
        """Waits until overlayd has identified this port as the destination of an armed move.

        Until then the port is blocked. overlayd raises its txqueuelen after identifying it.
        """
        wait_until(
            lambda: f"qlen {ARRIVAL_QUEUE_LENGTH}"
            in self.host.run_shell(f"ip link show dev {self.port}"),
            f"overlayd on {self.host.name} has identified port {self.port}",
            60,
        )

    def stop_guest(self):
        self._hypervisor.communicate()
        os.close(self.descriptor)

    def send_frame(self, destination_mac, sequence_number, source_mac=None, frame_size=64):
        frame = (
            parse_mac(destination_mac)
            + parse_mac(source_mac or self.mac)
            + ETHER_TYPE
            + struct.pack("!I", sequence_number)
        )
        os.write(self.descriptor, frame.ljust(frame_size, b"\0"))

    def read_frames(self):
        frames = []
        with contextlib.suppress(BlockingIOError):
            while True:
                frames.append(os.read(self.descriptor, 65536))
        return frames

    def read_sequence_numbers(self):
        return [
            int.from_bytes(frame[14:18], "big")
            for frame in self.read_frames()
            if frame[12:14] == ETHER_TYPE
        ]


class FirewalledGuest(TapGuest):
    """A TAP guest of VNI 100 on its own bridge, behind the veth pair `bridge_port`."""

    bridge_port = "fwpr7"

    def __init__(self, host, mac="52:54:00:00:00:07"):
        host.run_shell(
            "sysctl -qw net.ipv6.conf.default.disable_ipv6=1; "
            "ip link add br900 up type bridge mcast_snooping 0; "
            f"ip link add {self.bridge_port} address fe{mac[2:]} master br100 up "
            "type veth peer name fwln7; ip link set fwln7 master br900 up"
        )
        super().__init__(host, 900, mac, "vnet7")
        self.vni = 100


class LinuxGuest(Namespace):
    """A guest with a Linux network stack, behind a veth pair with libvirt's port address."""

    def __init__(self, host, vni, mac, port, index):
        super().__init__(f"guest-{host.name}-{port}")
        self.host, self.vni, self.mac, self.port = host, vni, mac, port
        self.ipv4, self.ipv6 = f"10.0.0.{index}", f"fd00::{index}"
        host.run_shell(
            f"ip link add {port} address fe{mac[2:]} master br{vni} up "
            f"type veth peer eth0 netns {self.name} address {mac}"
        )
        self.run_shell(
            f"ip address add {self.ipv4}/24 broadcast + dev eth0; "
            f"ip address add {self.ipv6}/64 dev eth0 nodad; ip link set eth0 up"
        )


def count_delivered(sender, receiver, frame_count=20, destination_mac=None, **options):
    """Sends `frame_count` frames, and returns the count of copies that `receiver` gets."""
    receiver.read_frames()
    first_number = int.from_bytes(os.urandom(3), "big") << 7
    numbers = range(first_number, first_number + frame_count)
    for number in numbers:
        sender.send_frame(destination_mac or receiver.mac, number, **options)
        time.sleep(0.002)
    time.sleep(0.25)
    return sum(number in numbers for number in receiver.read_sequence_numbers())


def wait_for_delivery(sender, receiver):
    wait_until(
        lambda: count_delivered(sender, receiver, 1) >= 1, f"{sender.mac} reaches {receiver.mac}"
    )


def format_vm(name, guest, extra_keys=""):
    return (
        f'[[vm]]\nname = "{name}"\nnetwork = "vni-{guest.vni}"\nhost = "{guest.host.name}"\n'
        f'mac = "{guest.mac}"\nport = "adopted"\n{extra_keys}\n'
    )


def format_network(vni, extra_keys=""):
    return f'[[network]]\nname = "vni-{vni}"\nvni = {vni}\n{extra_keys}\n'


class Fleet:
    def __init__(self, directory):
        self.directory = directory
        self.inventory_path = directory / "fleet.toml"
        self.hosts = []

    def create_hosts(self, host_count, uses_default_paths=False):
        """Starts etcd and a controller, and returns hosts without overlayd.

        With `uses_default_paths`, the first host has its files where an installation has them.
        """
        run_command(
            "sh",
            "-ec",
            "ip link set lo up; "
            "ip link add underlay address 02:00:00:00:02:fa mtu 1600 up "
            "type bridge mcast_snooping 0; ip address add 192.0.2.250/24 dev underlay",
        )
        names = [f"h{index}" for index in range(1, host_count + 1)]
        credentials = self.directory / "credentials"
        self.run_overlayctl(
            "credentials",
            credentials,
            *(f"--host={name}" for name in names),
            "--controller-name",
            "192.0.2.250",
        )
        os.environ["OVERLAY_CREDENTIALS"] = str(credentials / "operator")
        os.environ["OVERLAY_CONTROLLER"] = CONTROLLER_ENDPOINT
        with (self.directory / "control.log").open("a") as log:
            subprocess.Popen(
                ["etcd", "--data-dir", self.directory / "etcd"], stdout=log, stderr=log
            )
            self.controller = subprocess.Popen(
                [
                    BIN_DIRECTORY / "overlay-controller",
                    "--listen",
                    CONTROLLER_ENDPOINT,
                    "--credentials",
                    credentials / "controller",
                ],
                stdout=log,
                stderr=log,
            )
        self.hosts = [
            Host(self, name, f"192.0.2.{index}", uses_default_paths and index == 1)
            for index, name in enumerate(names, 1)
        ]
        wait_until(
            lambda: self.run_overlayctl("--timeout", 2, "status", check=False).returncode == 0,
            "the controller answers",
            40,
        )
        return self.hosts

    def create_guests(self, *host_numbers):
        """Creates hosts with VNI 100, and returns a TAP guest for each entry of `host_numbers`."""
        for host in self.create_hosts(max(host_numbers)):
            host.create_network(100)
        return [
            TapGuest(
                self.hosts[host_number - 1], 100, f"52:54:00:00:00:{index:02x}", f"vnet{index}"
            )
            for index, host_number in enumerate(host_numbers, 1)
        ]

    def apply_guests(self, *guests):
        """Applies an inventory in which each guest is a VM with its port's name."""
        self.apply_inventory(
            format_network(100), *(format_vm(guest.port, guest) for guest in guests)
        )

    def run_overlayctl(self, *arguments, **options):
        return run_command(BIN_DIRECTORY / "overlayctl", *arguments, **options)

    def apply_inventory(self, *entries, runs_sync=True):
        """Applies `entries` with every host unmanaged, and runs `sync` once on each host."""
        self.inventory_path.write_text(
            "".join(
                f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\nmanaged = false\n'
                for host in self.hosts
            )
            + "".join(entries)
        )
        self.run_overlayctl("apply", self.inventory_path)
        for host in self.hosts if runs_sync else ():
            host.run_adopt("sync")

    def adopt_hosts(self, *hosts):
        for host in hosts:
            host.start_daemon()
            host.run_adopt("take-over")


def run_scenario(scenario):
    """Exits 1 if `scenario(fleet, is_control)` returns (True, finding), and 2 if it raises."""
    if os.getpid() != 1:
        environment = {
            key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")
        }
        with tempfile.TemporaryDirectory() as directory:
            result = subprocess.run(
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
                    "-u",
                    *sys.argv,
                ],
                env={**environment, "FLEET_DIRECTORY": directory},
            )
        sys.exit({10: 0, 11: 1}.get(result.returncode, 2))
    try:
        directory = Path(os.environ["FLEET_DIRECTORY"])
        for mount_point in ("/run", directory):
            run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", mount_point)
        has_bug, finding = scenario(Fleet(directory), "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {' '.join(str(error).split())}")
        os._exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {finding}")
    os._exit(11 if has_bug else 10)
