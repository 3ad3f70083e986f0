"""Guests of Proxmox VE, of Incus, and of a hypervisor that tells the agent nothing."""

import dataclasses

import pytest

from harness import FrameStream, Layout, LinuxGuest, TapGuest, TcpStream, wait_until
from harness.guest import BROADCAST_MAC
from proxmox_cluster import LAYOUT, ProxmoxCluster
from scripted_cloud import add_reporting_hosts, create_reporting_hosts, read_inventory, wait_for_vm


def add_network_with_rules(fleet):
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:1:1", "--default-tags=1")


def assert_clean_stream(sender, receiver, **options):
    stream = FrameStream(sender, receiver, 200, **options)
    stream.wait_for_progress()
    report = stream.finish_stream()
    assert report.is_clean, report


@pytest.mark.parametrize("has_firewall_bridges", [False, True])
def test_proxmox_guest_is_reachable_before_its_old_port_is_gone(fleet, has_firewall_bridges):
    h1, h2, h3 = fleet.create_hosts(
        3, dataclasses.replace(LAYOUT, has_firewall_bridges=has_firewall_bridges))
    cluster = ProxmoxCluster(fleet)
    add_reporting_hosts(fleet, adopted_count=2)
    add_network_with_rules(fleet)
    mover, peer = LinuxGuest(h1), LinuxGuest(h1)
    for guest in (mover, peer):
        cluster.write_guest(guest)
    mover.wait_for_ping(peer.ipv4)
    stream = TcpStream(peer, mover)

    def check_guest_while_old_port_exists():
        assert mover.can_ping(peer.ipv4, 10)
        wait_until(lambda: not fleet.get_status()["moving_vms"], "the move has finished")
        stream.wait_for_progress()

    for host in (h2, h3, h1):
        cluster.migrate_guest(mover, host, check_guest_while_old_port_exists)
        wait_for_vm(fleet, mover.mac, host=host.name)
    assert stream.finish_stream().is_clean
    assert "removed 1 VM" not in fleet.run_overlayctl("audit", "--limit=1000").stdout


def test_proxmox_guests_are_known_before_their_first_frames(fleet):
    hosts = fleet.create_hosts(3, LAYOUT)
    cluster = ProxmoxCluster(fleet)
    add_reporting_hosts(fleet, adopted_count=1)
    add_network_with_rules(fleet)
    peer, idle, unmanaged = map(TapGuest, hosts)
    for guest in (peer, idle, unmanaged):
        cluster.write_guest(guest)
        wait_for_vm(fleet, guest.mac, tags=[1])
    idle.host.take_over()
    fleet.run_overlayctl("wait")
    assert_clean_stream(peer, idle)
    assert_clean_stream(unmanaged, peer)


def write_incus_instance(host, name, port, mac, device_keys=""):
    directory = host.directory / "incus/virtual-machines" / name
    directory.mkdir(parents=True)
    (directory / "backup.yaml").write_text(f"""container:
  config:
    volatile.eth0.host_name: {port}
    volatile.eth0.hwaddr: "{mac}"
  devices:
    eth0:
      type: nic
      {device_keys}
snapshots:
- config:
    volatile.eth1.host_name: {port}
    volatile.eth1.hwaddr: 10:66:6a:ff:ff:ff
""")


def test_incus_guest_is_known_before_its_first_frame(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=1,
                                    layout=Layout(has_libvirt_addresses=False))
    own_mac, generated_mac = "10:66:6a:00:00:01", "10:66:6a:00:00:02"
    write_incus_instance(h1, "own-address", "vnet1", generated_mac, f"hwaddr: {own_mac}")
    write_incus_instance(h2, "generated-address", "vnet2", generated_mac)
    peer, guest = TapGuest(h1, mac=own_mac), TapGuest(h2, mac=generated_mac)
    wait_for_vm(fleet, guest.mac, host="h2")
    peer.announce_address()
    wait_for_vm(fleet, peer.mac, host="h1")
    fleet.run_overlayctl("wait")
    assert_clean_stream(guest, peer)


@pytest.mark.parametrize("has_rules", [False, True])
def test_silent_guest_does_not_block_a_take_over_and_gets_broadcasts(fleet, has_rules):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=1,
                                    layout=Layout(has_libvirt_addresses=False))
    if has_rules:
        add_network_with_rules(fleet)
    peer, silent = LinuxGuest(h1), TapGuest(h2)
    peer.announce_address()
    wait_for_vm(fleet, peer.mac)
    h2.take_over()
    fleet.run_overlayctl("wait")
    assert_clean_stream(peer, silent, destination_mac=BROADCAST_MAC)

    silent.announce_address()
    wait_until(lambda: {vm["mac"] for vm in read_inventory(fleet)["vm"]} == {peer.mac, silent.mac},
               "the guest's address has replaced the placeholder")
    fleet.run_overlayctl("wait")
    assert_clean_stream(silent, peer)
    assert_clean_stream(peer, silent)
