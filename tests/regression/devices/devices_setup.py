"""Hosts with a choice of uplinks, and Linux guests on their TAP ports."""

import contextlib
import shlex
import socket
import struct
import threading
import time

import harness
from harness import (SetupError, enter_namespace, format_entry, format_mac, open_socket,
                     run_shell)
from harness.port_guest import SO_TIMESTAMPNS, receive_timed_message

RING_SIZE = 256

harness.set_wait_defaults(timeout_s=20, interval_s=0.02)


def format_vm(vm_number, host_number, network="a", port="tap", extra_lines=""):
    keys = {"interface": f"tap{vm_number}"} if port == "tap" else {}
    return format_entry("vm", extra_lines, name=f"vm{vm_number}", network=network,
                        host=f"h{host_number}", mac=format_mac(vm_number), port=port, **keys)


def connect_driver(socket_path, receive_buffer_size=None, **options):
    """Returns a minimal VirtioDriver with buffers for jumbo frames. Raises OSError if refused."""
    driver = harness.VirtioDriver(RING_SIZE, 16384, receive_buffer_size, is_minimal=True, **options)
    return driver.connect_backend(socket_path)


class SplitUnderlay(harness.Underlay):
    """Host N has 192.0.2.N on eth0, whose peer uplinkN is on the bridge `underlay`. It reaches the
    controller over the bridge `control`, so that a script can replace its uplink."""

    def __init__(self, fleet, mtu):
        super().__init__(fleet, mtu)
        self.run_shell(
            "sysctl -qw net.ipv6.conf.default.disable_ipv6=1; "
            "ip link add underlay up type bridge; ip link add control up type bridge; "
            "ip link set control address 02:ff:00:00:00:fe; "
            f"ip address add {fleet.controller_address}/24 dev control"
        )

    def connect_host(self, host):
        self.run_shell(f"ip link add control{host.index} up master control "
                       f"type veth peer name control0 netns {host.name}")
        host.run_shell(
            f"ip link set control0 up; ip address add 10.255.0.{host.index}/24 dev control0"
        )
        self.create_uplink(host.index)

    def create_uplink(self, number, options=""):
        self.run_shell(
            f"ip link add uplink{number} up mtu {self.mtu} master underlay {options} type "
            f"veth peer name eth0 mtu {self.mtu} netns h{number} {options}; "
            f"ethtool -K uplink{number} tx off"
        )
        run_shell(f"ip address add 192.0.2.{number}/24 dev eth0; ip link set eth0 up", f"h{number}")


class DeviceHost(harness.DaemonHost):
    waits_for_notification = requires_status = True
    start_timeout_s = 20

    def configure_uplink(self, uplink_type, config_lines="", uplink_lines="", device="eth0"):
        for path in (self.runtime_directory, self.state_directory):
            path.mkdir(exist_ok=True)
        interface = f'interface = "{device}"' if uplink_type == "af-xdp" else ""
        self.write_config(config_lines, f'type = "{uplink_type}"\n{interface}\n{uplink_lines}')


class DeviceFleet(harness.BaseFleet):
    """Applies `vm_entries` in the networks "a" and "b". Starts no overlayd."""

    host_type = DeviceHost
    controller_address = "10.255.0.254"

    def __init__(self, host_count, vm_entries, uplink_type="udp", config_lines="", mtu=1600,
                 network_lines=""):
        super().__init__(harness.get_fleet_directory())
        numbers = range(1, host_count + 1)
        self.create_credentials(*(f"--host=h{number}" for number in numbers))
        self.underlay = SplitUnderlay(self, mtu)
        self.start_etcd()
        entries = [format_entry("network", network_lines, name=name, vni=vni)
                   for name, vni in (("a", 100), ("b", 200))]
        for host in map(self.add_host, numbers):
            host.configure_uplink(uplink_type, config_lines)
            entries.append(format_entry("host", name=host.name, address=host.address))
        if not self.create_controller().start_until_ready(20):
            raise SetupError("the controller is not ready")
        self.apply_text("".join([*entries, *vm_entries]), "--accept-mtu-reduction", "--timeout", 20)

    def start_hosts(self):
        for host in self.hosts:
            host.start_daemon()

    def run_overlayctl_line(self, line, check=True):
        """Splits `line` into arguments, and returns stdout followed by stderr."""
        return self.run_overlayctl("--timeout", 20, *shlex.split(line), check=check).output

    def get_socket_path(self, vm_number, host_number):
        return str(self.get_host(host_number).get_socket_path(f"vm{vm_number}"))

    def attach_guest(self, vm_number, host_number, moves_device=False, mtu=1500):
        """Creates namespace vmN with 10.0.0.N on a macvlan device, or on the TAP device itself."""
        name, tap = f"vm{vm_number}", f"tap{vm_number}"
        device = tap if moves_device else "eth0"
        run_shell(f"ip netns add {name}")
        run_shell(
            f"ip link set {tap} mtu {mtu}; "
            + (
                f"ip link set {tap} netns {name}"
                if moves_device
                else f"ip link add link {tap} name eth0 netns {name} type macvlan"
            ),
            f"h{host_number}",
        )
        run_shell(
            f"ip link set lo up; ip link set {device} address {format_mac(vm_number)} up; "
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
                payload, arrival_time = receive_timed_message(self._receiver, 65536)
                number, send_time = struct.unpack_from("<Qd", payload)
                self.arrivals.append((number, send_time, arrival_time - send_time))

    def finish_stream(self, drain_s=0.5):
        self._is_sending = False
        self._threads[0].join()
        time.sleep(drain_s)
        self._is_receiving = False
        self._threads[1].join()
        self._receiver.close()
        return {
            **harness.count_faults(self.sent_count, [arrival[0] for arrival in self.arrivals]),
            "max_delay_ms": round(1000 * max((item[2] for item in self.arrivals), default=0), 1),
        }


def count_ping_replies(source_number, destination_number, request_count=5):
    output = run_shell(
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
