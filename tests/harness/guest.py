"""VMs on a host's bridges."""

import contextlib
import fcntl
import os
import socket
import struct
import subprocess
import time

from harness.inventory import parse_mac
from harness.namespace import SO_RCVBUFFORCE, Namespace, wait_until

ETHER_TYPE = 0x88B6
BROADCAST_MAC = "ff:ff:ff:ff:ff:ff"
TUNSETIFF = 0x400454CA
IFF_TAP_NO_PI = 0x1002


class Guest:
    """`port` is its device on the host, and `bridge_port` the port of its network's bridge. They
    differ behind a firewall bridge."""

    def __init__(self, host, vni, name=None, mac=None, layout=None, port=None):
        self.host, self.vni = host, vni
        self.index = next(host.fleet.guest_indexes)
        self.name = name or f"vm{self.index}"
        self.mac = mac or f"52:54:00:00:{self.index >> 8:02x}:{self.index & 255:02x}"
        self.layout = layout or host.fleet.layout
        self.port = self.bridge_port = port or self.layout.port_name.format(index=self.index)
        if self.layout.has_firewall_bridges:
            self.bridge_port = self.layout.firewall_port_name.format(index=self.index)
        host.fleet.guests.append(self)

    def open_frame_descriptor(self):
        """Returns a non-blocking descriptor that reads and writes the guest's frames."""
        raise NotImplementedError

    def _attach_port(self, host):
        host.create_network(self.vni)
        bridge = host.get_bridge_name(self.vni)
        commands = []
        if self.layout.has_libvirt_addresses:
            commands.append(f"ip link set {self.port} address fe{self.mac[2:]}")
        if self.layout.has_firewall_bridges:
            own_bridge, link = f"fwbr{self.index}", f"fwln{self.index}"
            commands += [
                f"ip link add {own_bridge} type bridge",
                f"ip link add {self.bridge_port} type veth peer {link}",
                *(
                    f"sysctl -qw net.ipv6.conf.{name}.disable_ipv6=1; ip link set {name} up"
                    for name in (own_bridge, link, self.bridge_port)
                ),
                f"ip link set {link} master {own_bridge}",
                f"ip link set {self.bridge_port} master {bridge}",
            ]
            bridge = own_bridge
        commands += [
            f"sysctl -qw net.ipv6.conf.{self.port}.disable_ipv6=1",
            f"ip link set {self.port} mtu {self.layout.mtu} master {bridge} up",
            self.layout.port_commands.format(port=self.bridge_port, vni=self.vni),
        ]
        host.run_shell("\n".join(commands))

    def _delete_port(self, host):
        names = [self.port]
        if self.layout.has_firewall_bridges:
            names += [self.bridge_port, f"fwbr{self.index}"]
        host.run_shell("\n".join(f"ip link delete {name}" for name in names))

    def announce_address(self):
        """Broadcasts the RARP request with which QEMU announces a guest."""
        mac = parse_mac(self.mac)
        header = struct.pack("!HHHBBH", 0x8035, 1, 0x0800, 6, 4, 3)
        descriptor = self.open_frame_descriptor()
        frame = parse_mac(BROADCAST_MAC) + mac + header + (mac + bytes(4)) * 2
        os.write(descriptor, frame.ljust(60, b"\0"))
        os.close(descriptor)


class TapGuest(Guest):
    """A TAP device without a network stack."""

    def __init__(self, host, vni=100, tap_flags=IFF_TAP_NO_PI, **options):
        super().__init__(host, vni, **options)
        with host.enter_namespace():
            self.descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        request = struct.pack("16sH22x", self.port.encode(), tap_flags)
        fcntl.ioctl(self.descriptor, TUNSETIFF, request)
        self._attach_port(host)
        # overlayd looks for the descriptor among the processes of its own network namespace.
        self._hypervisor = host.start_process(
            "hypervisor", "cat", stdin=subprocess.PIPE, pass_fds=[self.descriptor]
        )

    def open_frame_descriptor(self):
        return os.dup(self.descriptor)

    def send_frame(self, destination_mac, sequence_number, source_mac=None, frame_size=64):
        header = parse_mac(destination_mac) + parse_mac(source_mac or self.mac)
        frame = header + struct.pack("!HI", ETHER_TYPE, sequence_number)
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
            if int.from_bytes(frame[12:14], "big") == ETHER_TYPE
        ]

    def stop_guest(self):
        """Closes the device, which Linux then deletes."""
        self._hypervisor.communicate()
        os.close(self.descriptor)

    def delete_guest(self):
        self._delete_port(self.host)
        self.stop_guest()
        self.host.fleet.guests.remove(self)


def count_delivered(sender, receiver, frame_count=20, destination_mac=None, **options):
    """Sends `frame_count` frames between TAP guests, and returns the count of copies that arrive
    within 0.25 s. The `options` are those of TapGuest.send_frame()."""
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


class LinuxGuest(Guest, Namespace):
    """A network namespace behind a veth pair. Its addresses are on the bridge eth0, so they and
    its connections outlast that pair in a migration."""

    def __init__(self, host, vni=100, has_addresses=True, **options):
        Guest.__init__(self, host, vni, **options)
        Namespace.__init__(self, host.fleet, self.name)
        self.ipv4, self.ipv6 = f"10.{vni % 256}.0.{self.index}", f"fd00:{vni % 256}::{self.index}"
        self._nic_count = 0
        self.run_shell(
            f"ip link add eth0 address {self.mac} mtu {self.layout.mtu} up "
            "type bridge mcast_snooping 0"
        )
        if has_addresses:
            self.run_shell(
                f"ip address add {self.ipv4}/24 broadcast + dev eth0; "
                f"ip address add {self.ipv6}/64 dev eth0 nodad"
            )
        self._create_port(host)
        self._resume_guest()

    def _create_port(self, host):
        self._nic_count += 1
        self._nic = f"nic{self._nic_count}"
        host.run_shell(
            f"ip link add {self.port} type veth "
            f"peer {self._nic} address {self.mac} mtu {self.layout.mtu} netns {self.name}"
        )
        self.run_shell(
            f"sysctl -qw net.ipv6.conf.{self._nic}.disable_ipv6=1; ip link set {self._nic} up"
        )
        self._attach_port(host)

    def _resume_guest(self):
        self.run_shell(f"ip link set {self._nic} master eth0")
        # Linux can take a second to notice a carrier, unless somebody asks for the device.
        for namespace, port in ((self, self._nic), (self.host, self.port)):
            wait_until(
                lambda: "state forwarding"
                in namespace.run_shell(f"ip -d link show {port}; ip link show {port}"),
                f"the bridge of {port} in {namespace.name} forwards",
            )
        wait_until(lambda: "state UP" in self.run_shell("ip link show eth0"), "eth0 is up")

    def migrate_guest(self, host, on_prepared=lambda: None, on_resumed=lambda: None):
        """Calls `on_prepared` while both hosts have a port, and the guest runs on the old one.
        Calls `on_resumed` once it runs on the new one, before the old port is deleted."""
        old_host, old_nic = self.host, self._nic
        self._create_port(host)
        on_prepared()
        self.run_shell(f"ip link set {old_nic} nomaster")
        self.host = host
        self._resume_guest()
        self.announce_address()
        on_resumed()
        self._delete_port(old_host)

    def delete_guest(self):
        self._delete_port(self.host)
        self.delete_namespace()
        self.fleet.guests.remove(self)

    def open_frame_descriptor(self):
        with self.enter_namespace():
            handle = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
            handle.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
            handle.bind(("eth0", ETHER_TYPE))
        return handle.detach()

    def can_ping(self, address, timeout_s=1):
        result = self.run_command("ping", "-qc1", f"-W{timeout_s}", address, check=False)
        return result.returncode == 0

    def wait_for_ping(self, address):
        wait_until(lambda: self.can_ping(address, 0.2), f"{self.name} reaches {address}")
