"""Guests of Proxmox VE, of Incus, and of a hypervisor that tells the agent nothing."""

import dataclasses
import fcntl
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import FrameStream, Layout, LinuxGuest, TapGuest, TcpStream, wait_until
from harness.guest import BROADCAST_MAC
from incus_cluster import IncusCluster, write_incus_instance
from proxmox_cluster import LAYOUT, ProxmoxCluster
from scripted_cloud import (add_reporting_hosts, create_reporting_hosts, find_vm, read_inventory,
                            start_agent, wait_for_refusal, wait_for_vm)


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


def create_incus_cluster(fleet):
    fleet.create_hosts(3, Layout(has_libvirt_addresses=False))
    cluster = IncusCluster(fleet)
    add_reporting_hosts(fleet, adopted_count=2)
    add_network_with_rules(fleet)
    return cluster


def test_incus_guest_is_reachable_before_its_old_port_is_gone(fleet):
    cluster = create_incus_cluster(fleet)
    h1, h2, h3 = fleet.hosts
    mover, peer = LinuxGuest(h1), LinuxGuest(h1)
    for guest in (mover, peer):
        cluster.add_guest(guest)
        guest.announce_address()
    mover.wait_for_ping(peer.ipv4)
    stream = TcpStream(peer, mover)

    def wait_for_armed_move():
        wait_until(lambda: fleet.get_status()["moving_vms"], "the move is armed")

    def check_guest_while_old_port_exists():
        assert mover.can_ping(peer.ipv4, 10)
        wait_until(lambda: not fleet.get_status()["moving_vms"], "the move has finished")
        stream.wait_for_progress()

    for host in (h2, h3, h1):
        cluster.migrate_guest(mover, host, wait_for_armed_move, check_guest_while_old_port_exists)
        wait_for_vm(fleet, mover.mac, host=host.name)
    assert stream.finish_stream().is_clean
    assert "removed 1 VM" not in fleet.run_overlayctl("audit", "--limit=1000").stdout
    assert cluster.pong_count >= len(fleet.hosts)


def test_incus_guest_moves_only_while_its_own_host_migrates_it(fleet):
    cluster = create_incus_cluster(fleet)
    h1, h2, h3 = fleet.hosts
    guest = TapGuest(h1)
    cluster.add_guest(guest)
    guest.announce_address()
    wait_for_vm(fleet, guest.mac, host="h1")
    for host in (h2, h3):
        cluster.start_operation(host, "Migrating instance" if host is h3 else "Creating instance",
                                guest)
    cluster.set_port_name(guest, TapGuest(h2, mac=guest.mac).port)
    wait_for_refusal(h2, "still runs on host 'h1'")

    # The next agent finds the operation in the server's list.
    h1.agent.kill()
    h1.agent.wait()
    migration = cluster.start_operation(h1, "Migrating instance", guest)
    start_agent(h1)
    wait_until(lambda: fleet.get_status()["moving_vms"], "the move is armed")
    cluster.end_operation(migration, status_code=400)
    wait_until(lambda: not fleet.get_status()["moving_vms"], "the move is cancelled")
    assert find_vm(fleet, guest.mac)["host"] == "h1"


def pause_agent(host):
    """A take-over would wait for an agent that is paused while it has the host's lock."""
    with open(f"/run/netns/{host.name}") as host_lock:
        fcntl.flock(host_lock, fcntl.LOCK_EX)
        host.agent.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, host.agent.pid, os.WSTOPPED)


def test_first_frames_of_a_new_guest_wait_for_a_late_report(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2,
                                    layout=Layout(has_libvirt_addresses=False))
    peer = TapGuest(h1)
    peer.announce_address()
    wait_for_vm(fleet, peer.mac)
    pause_agent(h1)
    stream = FrameStream(TapGuest(h1), peer, 100)
    wait_until(lambda: stream.sent_count >= 250, "the guest has sent for 2.5 s")
    h1.agent.send_signal(signal.SIGCONT)
    stream.wait_for_progress()
    report = stream.finish_stream()
    assert report.is_clean, report


def test_first_frames_of_a_new_guest_of_an_unmanaged_host_reach_an_adopted_one(fleet):
    h1, h2, h3 = create_reporting_hosts(fleet, 3, adopted_count=1,
                                        layout=Layout(has_libvirt_addresses=False))
    peer = TapGuest(h1)
    for guest in (peer, TapGuest(h2)):
        guest.announce_address()
        wait_for_vm(fleet, guest.mac)
    fleet.run_overlayctl("wait")
    # h3 is no peer of h1 yet.
    for host in (h2, h3):
        assert_clean_stream(TapGuest(host), peer, destination_mac=BROADCAST_MAC)


def test_guest_that_is_unidentified_at_the_take_over_loses_no_frame(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=0)
    peer, neighbor = TapGuest(h2), TapGuest(h1)
    for guest in (peer, neighbor):
        guest.announce_address()
        wait_for_vm(fleet, guest.mac)
    pause_agent(h1)
    stream = FrameStream(TapGuest(h1), peer, 100)
    stream.wait_for_progress()
    # Without --force, only a port that appears after the command's last check is unidentified.
    with ThreadPoolExecutor() as executor:
        take_over = executor.submit(h1.take_over, "--force")
        wait_until(lambda: h1.get_owner() == "overlayd", "overlayd has the traffic")
        sent_count = stream.sent_count
        wait_until(lambda: stream.sent_count >= sent_count + 20, "the guest has sent 20 frames")
        h1.agent.send_signal(signal.SIGCONT)
    take_over.result()
    stream.wait_for_progress()
    report = stream.finish_stream()
    assert report.is_clean, report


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

    assert_clean_stream(silent, peer)
    wait_until(lambda: {vm["mac"] for vm in read_inventory(fleet)["vm"]} == {peer.mac, silent.mac},
               "the guest's address has replaced the placeholder")
    fleet.run_overlayctl("wait")
    assert_clean_stream(silent, peer)
    assert_clean_stream(peer, silent)
