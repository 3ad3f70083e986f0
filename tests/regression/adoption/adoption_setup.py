"""Kernel VXLAN hosts on one switch, whose bridges and ports have the kernel's default settings."""

import os
import shutil
from pathlib import Path

import harness
from harness import Namespace, format_entry, run_command, wait_until

CONTROLLER_ENDPOINT = f"{harness.CONTROLLER_ADDRESS}:7400"
ETHER_TYPE = harness.guest.ETHER_TYPE.to_bytes(2, "big")
ARRIVAL_QUEUE_LENGTH = 32767

harness.set_wait_defaults(timeout_s=20, interval_s=0.05)


class AdoptionUnderlay(harness.SwitchedUnderlay):
    def create_link(self, host):
        """The uplink has the same MAC address after a reboot."""
        return super().create_link(host, "eth0", f"address 02:00:00:00:02:{host.index:02x}")


class AdoptionHost(harness.Host):
    start_conditions = ("is_live", "is_connected")
    start_timeout_s = 20

    def use_default_paths(self):
        """Private overlay mounts keep the machine's own /etc and /var/lib unchanged."""
        for index, path in enumerate(("/etc", "/var/lib")):
            upper, work = (self.directory / f"{kind}{index}" for kind in ("upper", "work"))
            upper.mkdir()
            work.mkdir()
            options = f"lowerdir={path},upperdir={upper},workdir={work}"
            run_command("mount", "-t", "overlay", "-o", options, "overlay", path)
        self.state_directory = Path("/var/lib/overlayd")
        self.runtime_directory = Path("/run/overlayd")
        self.config_path = Path("/etc/overlay/overlayd.toml")
        for path in (self.state_directory, self.config_path.parent):
            path.mkdir(exist_ok=True)
            run_command("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", path)
        self.write_config()

    def create_uplink(self):
        """Adds no address."""
        underlay = self.fleet.underlay
        underlay.run_shell(f"ip link set {underlay.create_link(self)} master switch")

    def add_address(self):
        self.run_shell(f"ip address add {self.address}/24 dev eth0")

    def create_vxlan_device(self, vni, options=""):
        self.run_shell(
            f"ip link add vxlan{vni} mtu 1500 master br{vni} up type vxlan id {vni} "
            f"dstport 4789 local {self.address} {options}"
        )

    def create_bridge(self, vni, vxlan_options="", bridge_options=""):
        """Also creates its VXLAN device, which has no peers."""
        self.run_shell(f"ip link add br{vni} up type bridge {bridge_options}")
        self.create_vxlan_device(vni, vxlan_options)

    def reboot_kernel(self):
        """Replaces the network namespace and removes the runtime directory. Starts no overlayd."""
        self.kill_daemon()
        run_command("ip", "link", "delete", f"{self.name}-eth0")
        run_command("ip", "netns", "delete", self.name)
        shutil.rmtree(self.runtime_directory)
        self.create_namespace()
        self.fleet.underlay.connect_host(self)


class TapGuest(harness.TapGuest):
    """Its port has libvirt's address, unless `port_address` is set. The bridge must exist."""

    def __init__(self, host, vni, mac, port, port_address=None, **options):
        self._port_address = port_address or f"fe{mac[2:]}"
        super().__init__(host, vni, mac=mac, port=port, **options)

    def _attach_port(self, host):
        host.run_shell(
            f"ip link set dev {self.port} address {self._port_address} master br{self.vni} up"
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


class FirewalledGuest(TapGuest):
    """A TAP guest of VNI 100 on its own bridge, behind the veth pair `bridge_port`."""

    def __init__(self, host, mac="52:54:00:00:00:07"):
        host.run_shell(
            "sysctl -qw net.ipv6.conf.default.disable_ipv6=1; "
            "ip link add br900 up type bridge mcast_snooping 0; "
            f"ip link add fwpr7 address fe{mac[2:]} master br100 up "
            "type veth peer name fwln7; ip link set fwln7 master br900 up"
        )
        super().__init__(host, 900, mac, "vnet7")
        self.vni, self.bridge_port = 100, "fwpr7"


class LinuxGuest(Namespace):
    """Unlike in harness.LinuxGuest, eth0 is the veth device itself, with its offloads."""

    def __init__(self, host, vni, mac, port, index):
        super().__init__(host.fleet, f"guest-{host.name}-{port}")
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


def format_vm(name, guest, extra_keys=""):
    return format_entry("vm", extra_keys, name=name, network=f"vni-{guest.vni}",
                        host=guest.host.name, mac=guest.mac, port="adopted")


def format_network(vni, extra_keys=""):
    return format_entry("network", extra_keys, name=f"vni-{vni}", vni=vni)


class AdoptionFleet(harness.Fleet):
    host_type = AdoptionHost
    has_local_underlay = commands_mount_sysfs = True
    command_timeout_s = 60
    controller_timeout_s = 40

    def create_hosts(self, host_count, uses_default_paths=False):
        """With `uses_default_paths`, the first host has its files where an installation has."""
        os.environ.update(self.environment)
        hosts = super().create_hosts(host_count, underlay=AdoptionUnderlay)
        if uses_default_paths:
            hosts[0].use_default_paths()
        return hosts

    def create_guests(self, *host_numbers):
        """Creates hosts with VNI 100, and returns a TAP guest for each entry of `host_numbers`."""
        for host in self.create_hosts(max(host_numbers)):
            host.create_bridge(100)
        return [
            TapGuest(self.get_host(number), 100, f"52:54:00:00:00:{index:02x}", f"vnet{index}")
            for index, number in enumerate(host_numbers, 1)
        ]

    def apply_guests(self, *guests):
        """Applies an inventory in which each guest is a VM with its port's name."""
        self.apply_entries(format_network(100), *(format_vm(guest.port, guest) for guest in guests))

    def apply_entries(self, *entries, runs_sync=True):
        """Applies `entries` with every host unmanaged, and runs `sync` once on each host."""
        hosts = [{"name": each.name, "address": each.address, "managed": False}
                 for each in self.hosts]
        self.apply_text(harness.format_inventory(hosts) + "".join(entries))
        for host in self.hosts if runs_sync else ():
            host.run_adopt("sync")

    def adopt_hosts(self, *hosts):
        """Starts overlayd on each of `hosts`, and takes it over."""
        for host in hosts:
            host.start_daemon()
            host.take_over()
