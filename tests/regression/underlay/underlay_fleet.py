"""Fleets of kernel VXLAN, release 0.4.0 and the current build on one emulated underlay.

The system `loss_repair` is the current build with that setting on both networks.

Host 2 of each fleet is in rack 2, and the others are in rack 1. Every host has a guest of the bulk
tenant, and hosts 1 and 2 also have one of the quiet tenant. Everything runs in private PID, mount
and network namespaces. Needs root, etcd, g++, iperf3, ethtool and iproute2.
"""

import ctypes
import fcntl
import json
import os
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
BIN_DIRECTORIES = {
    "current": Path(os.environ.get("OVERLAY_BIN_DIRECTORY", "build/bin")).resolve(),
    "0.4.0": Path(os.environ.get("PREVIOUS_RELEASE", "build/previous-release/bin")).resolve(),
}
BIN_DIRECTORIES["loss_repair"] = BIN_DIRECTORIES["current"]
SYSTEM_NAMES = ("kernel", "0.4.0", "current", "bystander", "loss_repair")
BULK_VNI, QUIET_VNI = 100, 200
CONTROLLER_ADDRESS = "192.0.2.250"
TUNSETIFF, IFF_TAP_NO_PI = 0x400454CA, 0x1002
REALTIME_PREFIX = ("chrt", "--fifo", "10")
LIBC = ctypes.CDLL(None, use_errno=True)


class SetupError(Exception):
    """A step before the measurement has failed."""


def run_command(*arguments, check=True, timeout_s=90):
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=timeout_s
    )
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited {result.returncode}: {result.stdout}{result.stderr}")
    return result


def wait_until(predicate, description, timeout_s=40):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_s} s waiting until {description}")
        time.sleep(0.05)


def read_json(process, timeout_s=40):
    return json.loads(process.communicate(timeout=timeout_s)[0])


def get_percentile(values, fraction):
    return sorted(values)[
        min(len(values) - 1, int(fraction * len(values)))
    ] if values else float("nan")


def open_tap_device():
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"eth0", IFF_TAP_NO_PI))
    return descriptor


def format_uplink_commands(octet):
    return (f"ip link set eth0 address 02:00:00:00:02:{octet:02x} mtu 1600 txqueuelen 20000 up; "
            f"ip address add 192.0.2.{octet}/24 dev eth0")


def format_shaper_commands(device, rate_mbit, queue_ms, queue_packets):
    queue_bytes = int(rate_mbit * queue_ms * 125)
    queue = f"pfifo limit {queue_packets}" if queue_packets else f"bfifo limit {queue_bytes}"
    return (
        f"tc qdisc add dev {device} root handle 1: tbf rate {rate_mbit}mbit burst 16000 limit "
        "16000; "
        f"tc qdisc add dev {device} parent 1:1 {queue}"
    )


class Namespace:
    def __init__(self, name):
        self.name = name
        self.prefix = ("nsenter", f"--net=/run/netns/{name}")
        run_command("ip", "netns", "add", name)
        # A VM's socket hash does not reach its host, so txrehash must not change the outer port.
        self.run_shell("ip link set lo up; sysctl -qw net.ipv6.conf.default.disable_ipv6=1 "
                       "net.ipv4.tcp_no_metrics_save=1 net.core.txrehash=0")

    def run_shell(self, script):
        return run_command(*self.prefix, "sh", "-ec", script).stdout

    def start_process(self, *arguments, **options):
        options.setdefault("stdout", subprocess.PIPE)
        return subprocess.Popen([*self.prefix, *map(str, arguments)], text=True, **options)

    def start_traffic(self, *arguments, is_realtime=False, **options):
        prefix = REALTIME_PREFIX if is_realtime else ()
        return self.start_process(
            *prefix, get_directory() / "tenant_traffic", *arguments, **options
        )


class Guest(Namespace):
    def __init__(self, host, vni):
        super().__init__(f"{host.name}-{vni}")
        self.host, self.vni = host, vni
        self.address = f"10.0.0.{host.index}"
        self.mac = f"52:54:00:00:{vni:02x}:{host.index:02x}"
        host.run_shell(
            f"ip link add br{vni} up type bridge; "
            f"ip link add vxlan{vni} mtu 1500 master br{vni} up type vxlan id {vni} dstport 4789 "
            f"local {host.address}; "
            f"ip link add vnet{vni} address fe{self.mac[2:]} master br{vni} up "
            f"type veth peer eth0 netns {self.name} address {self.mac}"
        )
        self.run_shell(f"ip address add {self.address}/24 dev eth0; ip link set eth0 up")
        self.start_traffic("serve", is_realtime=vni == QUIET_VNI)


class Host(Namespace):
    def __init__(self, fleet, index):
        super().__init__(f"f{fleet.group}h{index}")
        self.fleet, self.index = fleet, index
        self.octet = 10 * fleet.group + index
        self.address = f"192.0.2.{self.octet}"
        self.rack = 2 if index == 2 else 1
        self.directory = get_directory() / self.name
        self.directory.mkdir()
        self.daemon = None
        if fleet.underlay.uses_kernel_bridge:
            # Without segmentation offload, the underlay's queue sees packets of wire size. RPS to
            # one CPU keeps the order of the packets that tbf dequeues on different CPUs.
            run_command(
                "ip", "link", "add", f"to-{self.name}", "mtu", 1600, "master", f"rack{self.rack}",
                "up", "type", "veth", "peer", "eth0", "netns", self.name
            )
            self.run_shell("ethtool -K eth0 tx off tso off gso off tx-udp-segmentation off")
        else:
            with open(
                "/proc/thread-self/ns/net"
            ) as original, open(f"/run/netns/{self.name}") as target:
                LIBC.setns(target.fileno(), 0)
                self.descriptor = open_tap_device()
                LIBC.setns(original.fileno(), 0)
        self.run_shell(format_uplink_commands(self.octet))
        self.guests = {
            vni: Guest(self, vni) for vni in ((BULK_VNI, QUIET_VNI) if index <= 2 else (BULK_VNI,))
        }

    def run_program(self, program, *arguments, **options):
        return run_command("ip", "netns", "exec", self.name, *self.fleet.environment,
                           self.fleet.bin_directory / program, *arguments, **options)

    def start_daemon(self, *options, bin_directory=None):
        with (self.directory / "log").open("a") as log:
            self.daemon = subprocess.Popen(
                [
                    "ip", "netns", "exec", self.name,
                    (bin_directory or self.fleet.bin_directory) / "overlayd", "--config",
                    self.directory / "overlayd.toml", *options
                ],
                stdout=log, stderr=log
            )

    def get_status(self):
        result = self.run_program(
            "overlayd", "--config", self.directory / "overlayd.toml", "status", "--json",
            check=False
        )
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def get_memory_mib(self, field="VmRSS"):
        lines = Path(f"/proc/{self.daemon.pid}/status").read_text().splitlines()
        return next((int(line.split()[1]) / 1024 for line in lines if line.startswith(field)), 0)

    def adopt_host(self):
        credentials = self.fleet.credentials / "hosts" / self.name
        (self.directory / "overlayd.toml").write_text(f"""name = "{self.name}"
address = "{self.address}"
control_key_file = "{credentials}/control.key"
state_directory = "{self.directory}/state"
runtime_directory = "{self.directory}/run"
[uplink]
vxlan_receive_port = 14789
[controller]
endpoints = ["{self.fleet.endpoint}"]
ca_file = "{credentials}/ca.pem"
certificate_file = "{credentials}/certificate.pem"
key_file = "{credentials}/key.pem"
""")
        self.start_daemon()
        wait_until(lambda: (status := self.get_status()).get("is_live") and status["is_connected"],
                   f"overlayd on {self.name} is live")
        self.run_program(
            "overlay-adopt", "take-over", "--host", self.name, "--runtime-directory",
            self.directory / "run"
        )


class Fleet:
    """The hosts of one system. `kernel` and `bystander` keep kernel VXLAN."""

    def __init__(self, underlay, system, host_count):
        self.underlay, self.system, self.group = underlay, system, SYSTEM_NAMES.index(system)
        self.bin_directory = BIN_DIRECTORIES.get(system)
        self.hosts = [Host(self, index) for index in range(1, host_count + 1)]
        self.sender, self.receiver = self.hosts[:2]
        self.credentials = get_directory() / f"credentials-{self.group}"
        self.endpoint = f"{CONTROLLER_ADDRESS}:{7400 + self.group}"
        self.environment = (
            "env", f"OVERLAY_CREDENTIALS={self.credentials}/operator",
            f"OVERLAY_CONTROLLER={self.endpoint}"
        )

    def run_overlayctl(self, *arguments, **options):
        return run_command(
            *self.environment, self.bin_directory / "overlayctl", *arguments, **options
        )

    def set_stage(self, stage, **options):
        return self.run_overlayctl(
            "stage", stage, "--all", "--wait", "--accept-mtu-reduction", **options
        )

    def start_control_plane(self):
        self.run_overlayctl(
            "credentials", self.credentials, *(f"--host={host.name}" for host in self.hosts),
            "--controller-name", CONTROLLER_ADDRESS
        )
        client_url, peer_url = (
            f"http://127.0.0.1:{port + 10 * self.group}" for port in (2379, 2380)
        )
        with (get_directory() / f"control-{self.group}.log").open("a") as log:
            subprocess.Popen(
                [
                    "etcd", "--data-dir", get_directory() / f"etcd-{self.group}",
                    "--listen-client-urls", client_url, "--advertise-client-urls", client_url,
                    "--listen-peer-urls", peer_url
                ],
                stdout=log, stderr=log
            )
            subprocess.Popen(
                [
                    self.bin_directory / "overlay-controller", "--listen", self.endpoint, "--etcd",
                    client_url[7:], "--credentials", self.credentials / "controller"
                ],
                stdout=log, stderr=log
            )

    def connect_hosts(self):
        if not self.bin_directory:
            for host in self.hosts:
                host.run_shell(
                    "; ".join(
                        f"bridge fdb append 00:00:00:00:00:00 dev vxlan{vni} dst {peer.address}"
                        for peer in self.hosts
                        for vni in host.guests
                        if peer is not host and vni in peer.guests
                    )
                )
            return
        wait_until(
            lambda: self.run_overlayctl("--timeout", 2, "status", check=False).returncode == 0,
            "the controller answers"
        )
        network_keys = "loss_repair = true\n" if self.system == "loss_repair" else ""
        inventory_path = get_directory() / f"inventory-{self.group}.toml"
        inventory_path.write_text(
            "".join(
                f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\nmanaged = false\n'
                for host in self.hosts
            )
            + "".join(
                f'[[network]]\nname = "vni-{vni}"\nvni = {vni}\n{network_keys}'
                for vni in (BULK_VNI, QUIET_VNI)
            )
            + "".join(
                f'[[vm]]\nname = "{guest.name}"\nnetwork = "vni-{vni}"\nhost = "{host.name}"\nmac '
                f'= "{guest.mac}"\nport = "adopted"\n'
                for host in self.hosts
                for vni, guest in host.guests.items()
            )
        )
        self.run_overlayctl("apply", inventory_path)
        for host in self.hosts:
            host.run_program("overlay-adopt", "sync", "--host", host.name)
        for host in self.hosts:
            host.adopt_host()
        self.set_stage("switched")

    def check_connectivity(self):
        for host in self.hosts:
            for vni, guest in host.guests.items() if host is not self.receiver else ():
                wait_until(
                    lambda: len(
                        read_json(
                            guest.start_traffic("probe", "10.0.0.2", 0.02, 1000, 4)
                        )["delays_us"]
                    ) == 20,
                    f"{guest.name} reaches host 2 on VNI {vni}", 15
                )


class Underlay:
    """With `uses_kernel_bridge`, the racks are Linux bridges, joined by a veth pair with tbf."""

    def __init__(self, host_counts, uses_kernel_bridge=False):
        self.uses_kernel_bridge = uses_kernel_bridge
        compilers = [
            subprocess.Popen(
                [
                    "g++", "-O2", "-std=c++20", "-pthread", "-o", get_directory() / name,
                    SOURCE_DIRECTORY / f"{name}.cc"
                ]
            )
            for name in ("underlay_switch", "tenant_traffic")
        ]
        if any([compiler.wait() for compiler in compilers]):
            raise SetupError("g++ failed")
        run_command("ip", "link", "set", "lo", "up")
        if uses_kernel_bridge:
            run_command(
                "sh", "-ec",
                "for rack in 1 2; do ip link add rack$rack address 02:00:00:00:03:0$rack mtu 1600 "
                "up type bridge mcast_snooping 0; done; "
                "ip link add link1 mtu 1600 master rack1 up type veth peer link2 mtu 1600; ip "
                "link set link2 master rack2 up; "
                f"ip address add {CONTROLLER_ADDRESS}/24 dev rack2; mount -t sysfs sysfs /sys"
            )
            cpu_mask = f"{1 << min(os.sched_getaffinity(0)):x}"
            cpu_mask = ",".join(
                cpu_mask[max(0, end - 8):end] for end in reversed(range(len(cpu_mask), 0, -8))
            )
            Path("/sys/class/net/link2/queues/rx-0/rps_cpus").write_text(cpu_mask)
        self.fleets = {
            system: Fleet(self, system, host_count) for system, host_count in host_counts.items()
        }
        if not uses_kernel_bridge:
            ports = [(open_tap_device(), 250, 0, 0)]
            run_command("sh", "-ec", format_uplink_commands(250))
            ports += [
                (host.descriptor, host.octet, host.rack, fleet.group)
                for fleet in self.fleets.values()
                for host in fleet.hosts
            ]
            self.switch = subprocess.Popen(
                [
                    *REALTIME_PREFIX, get_directory() / "underlay_switch",
                    *(":".join(map(str, port)) for port in ports)
                ],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                pass_fds=[port[0] for port in ports]
            )
        for fleet in self.fleets.values():
            if fleet.bin_directory:
                fleet.start_control_plane()
        for fleet in self.fleets.values():
            fleet.connect_hosts()
            fleet.check_connectivity()

    def send_command(self, command):
        print(command, file=self.switch.stdin, flush=True)
        return json.loads(self.switch.stdout.readline())

    def configure_link(
        self, rate_mbit=0, queue_ms=0, round_trip_ms=0, loss_percent=0, queue_packets=0, loss_vni=0
    ):
        queue_bytes = int(rate_mbit * queue_ms * 125)
        if not self.uses_kernel_bridge:
            self.send_command(
                f"link {rate_mbit} {queue_bytes} {queue_packets} {round_trip_ms * 500} "
                f"{loss_percent / 100}"
            )
            self.send_command(f"loss-vni {loss_vni}")
            return
        run_command("tc", "qdisc", "delete", "dev", "link1", "root", check=False)
        if rate_mbit:
            run_command(
                "sh", "-ec", format_shaper_commands("link1", rate_mbit, queue_ms, queue_packets)
            )

    def read_counters(self):
        """Returns each system's counters from rack 1 to rack 2 since the last call."""
        return {} if self.uses_kernel_bridge else dict(
            zip(SYSTEM_NAMES, self.send_command("counters"))
        )


def get_directory():
    return Path(os.environ["FLEET_DIRECTORY"])


def run_in_namespaces(function):
    """Runs `function` in new namespaces. Exits 1 if it returns true, 2 if it raises."""
    if os.getpid() != 1:
        environment = {
            key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")
        }
        with tempfile.TemporaryDirectory() as directory:
            result = subprocess.run(
                [
                    "unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc",
                    "--kill-child", sys.executable, "-B", "-u", *sys.argv
                ],
                env={**environment, "FLEET_DIRECTORY": directory}
            )
        sys.exit({10: 0, 11: 1}.get(result.returncode, 2))
    try:
        for mount_point in ("/run", get_directory()):
            run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", mount_point)
        has_bug = function()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {' '.join(str(error).split())}")
        os._exit(2)
    os._exit(11 if has_bug else 10)
