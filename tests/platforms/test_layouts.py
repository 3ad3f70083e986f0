"""Each platform goes from kernel VXLAN to `finalize` with its defaults, under real TCP, while its
cloud creates, migrates and deletes VMs."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

from cloud import VNI, Cloud
from discovery import proxmox_cluster
from discovery.scripted_cloud import read_inventory
from evpn import Evpn
from harness import FrameStream, Layout, SwitchedUnderlay, wait_until
from harness.guest import BROADCAST_MAC
from neutron import NeutronL2Population, NeutronMulticast


class CloudStack(Cloud):
    """addVxlan() of modifyvxlan.sh."""

    layout = Layout(
        bridge_name="brvx-{vni}",
        bridge_options="forward_delay 0",
        vxlan_options="group {group} ttl 10 dev eth0",
        has_ipv6=True,
        has_static_peers=False,
    )
    underlay = SwitchedUnderlay
    mac_prefix = "02:00:4c"


class OpenNebula(CloudStack):
    """create_vlan_dev() of vxlan.rb, with a `tos` from ip_link_conf."""

    layout = Layout(
        bridge_name="onebr{vni}",
        bridge_options="",
        vxlan_name="eth0.{vni}",
        vxlan_options="group {group} ttl 16 dev eth0 tos 0x28",
        has_ipv6=True,
        has_static_peers=False,
    )


class Incus(CloudStack):
    """The tunnels of driver_bridge.go, on a bridge without addresses. Ports have random MACs."""

    layout = Layout(
        bridge_name="incusbr{vni}",
        bridge_options="",
        vxlan_name="incusbr{vni}-vx",
        vxlan_options="group 239.0.0.1 dev eth0 dstport 0 ttl 1",
        has_static_peers=False,
        has_libvirt_addresses=False,
    )
    has_libvirt = False
    mac_prefix = "00:16:3e"


class Proxmox(Cloud):
    """generate_sdn_config() of VxlanPlugin.pm, and VMs with `firewall=1`."""

    layout = Layout(
        bridge_name="zone{vni}",
        bridge_options="stp_state 0 forward_delay 0",
        vxlan_name="vxlan_zone{vni}",
        vxlan_options="dstport 4789 local {address}",
        has_ipv6=True,
        has_firewall_bridges=True,
        port_name=proxmox_cluster.LAYOUT.port_name,
        firewall_port_name=proxmox_cluster.LAYOUT.firewall_port_name,
        has_libvirt_addresses=False,
    )
    has_libvirt = False
    mac_prefix = "bc:24:11"

    def start_services(self):
        self._cluster = proxmox_cluster.ProxmoxCluster(self.fleet)

    def prepare_port(self, guest, host):
        self._cluster.write_guest(guest)

    def migrate_vm(self, guest, host):
        self._cluster.migrate_guest(guest, host)

    def withdraw_location(self, guest):
        self._cluster.remove_guest(guest)


class ProxmoxWithInstantMigration(Proxmox):
    """A migration can end before its move is armed."""

    def migrate_vm(self, guest, host):
        self._cluster.migrate_guest(guest, host, waits_for_move=False)


def read_tunnel(host):
    """Returns the VXLAN device's settings and its flood list."""
    name = host.get_vxlan_name(VNI)
    (link,) = json.loads(host.run_shell(f"ip -details -json link show {name}"))
    entries = json.loads(host.run_shell(f"bridge -json fdb show dev {name}"))
    destinations = {entry["dst"] for entry in entries if entry["mac"] == "00:00:00:00:00:00"}
    return link["ifindex"], link["mtu"], link["linkinfo"]["info_data"], destinations


class Rollout:
    """Each host has a resident VM. Those exchange TCP and broadcasts, and one more VM migrates."""

    def __init__(self, fleet, platform):
        self.fleet = fleet
        self.cloud = cloud = platform(fleet)
        self.residents = [cloud.create_vm(host) for host in cloud.hosts]
        self.mover = cloud.create_vm(cloud.hosts[0])
        pairs = list(zip(self.residents, self.residents[1:] + self.residents[:1]))
        self.streams = [cloud.connect_guests(*pair) for pair in pairs]
        self.streams.append(cloud.connect_guests(self.residents[1], self.mover))
        self.streams += [
            FrameStream(sender, receiver, 200, destination_mac=BROADCAST_MAC)
            for sender, receiver in pairs
        ]
        self._destinations = itertools.cycle(cloud.hosts[1:] + cloud.hosts[:1])

    def change_vms(self):
        """Migrates a VM, and creates, uses and deletes another."""
        cloud = self.cloud
        old_host = self.mover.host
        cloud.migrate_vm(self.mover, next(self._destinations))
        guest = cloud.create_vm(old_host)
        stream = cloud.connect_guests(guest, self.mover)
        for checked in (guest, self.mover):
            cloud.check_services(checked)
        for running in (stream, *self.streams):
            running.wait_for_progress()
        report = stream.finish_stream()
        assert report.is_clean, report
        cloud.delete_vm(guest)

    def run_step(self, step):
        """The cloud keeps changing VMs until `step` has returned."""
        with ThreadPoolExecutor() as executor:
            result = executor.submit(step)
            self.change_vms()
            while not result.done():
                self.change_vms()
            result.result()

    def wait_for_inventory(self):
        """take-over and hand-back refuse a host with an unknown port or an unfinished move."""
        expected = {guest.mac: guest.host.name for guest in self.fleet.guests}
        wait_until(
            lambda: {vm["mac"]: vm["host"] for vm in read_inventory(self.fleet).get("vm", [])}
            == expected,
            f"the inventory has the VMs {expected}",
        )
        self.fleet.run_overlayctl("wait", "--moves")

    def take_over(self, host):
        self.wait_for_inventory()
        host.take_over()
        self.change_vms()

    def finish_streams(self):
        for stream in self.streams:
            report = stream.finish_stream()
            print(f"{type(stream).__name__} {stream.name}: longest gap {report.max_gap_s:.3f} s")
            assert report.is_clean, f"{stream.name}: {report}"
        assert not any(host["error"] for host in self.fleet.get_status()["hosts"])


def check_rollout(fleet, platform):
    rollout = Rollout(fleet, platform)
    first = fleet.hosts[0]
    tunnel = read_tunnel(first)
    rollout.cloud.start_agents()
    rollout.wait_for_inventory()
    rollout.change_vms()
    for host in fleet.hosts:
        rollout.take_over(host)
    rollout.run_step(lambda: fleet.roll_out("switched"))

    rollout.wait_for_inventory()
    first.hand_back()
    assert first.get_owner() == "kernel" and read_tunnel(first) == tunnel
    rollout.change_vms()
    rollout.take_over(first)

    rollout.run_step(lambda: fleet.roll_out("contracted"))
    rollout.run_step(fleet.finalize_rollout)
    # No frame may depend on the kernel's tunnels any more.
    fleet.underlay.add_fault(f"udp dport {first.get_status()['vxlan_port']}")
    rollout.change_vms()
    rollout.finish_streams()


def test_neutron_with_multicast(fleet):
    check_rollout(fleet, NeutronMulticast)


def test_neutron_with_l2population(fleet):
    check_rollout(fleet, NeutronL2Population)


def test_cloudstack(fleet):
    check_rollout(fleet, CloudStack)


def test_opennebula(fleet):
    check_rollout(fleet, OpenNebula)


def test_incus(fleet):
    check_rollout(fleet, Incus)


def test_proxmox(fleet):
    check_rollout(fleet, Proxmox)


def test_proxmox_with_instant_migration(fleet):
    check_rollout(fleet, ProxmoxWithInstantMigration)


def test_evpn(fleet):
    check_rollout(fleet, Evpn)
