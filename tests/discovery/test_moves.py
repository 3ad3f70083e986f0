"""Migrations without a call to Overlay."""

import fcntl
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Layout, LinuxGuest, TapGuest, TcpStream, wait_until
from harness.namespace import BIN_DIRECTORY
from scripted_cloud import (create_reporting_hosts, find_vm, remove_domain, run_hook, wait_for_vm,
                            write_domain)


def migrate_domain(guest, host, old_tags="", new_tags=""):
    """Follows libvirt's steps, with its hook."""
    fleet, old_host = host.fleet, guest.host

    def prepare_destination():
        write_domain(host, guest, "migration in", new_tags)
        run_hook(host, guest)
        assert fleet.get_status()["moving_vms"] == [find_vm(fleet, guest.mac)["name"]]

    write_domain(old_host, guest, "migration out", old_tags)
    guest.migrate_guest(host, prepare_destination)
    remove_domain(old_host, guest)
    write_domain(host, guest, tags=new_tags)


def test_domain_migrates_between_all_kinds_of_host(fleet):
    h1, h2, h3, h4 = create_reporting_hosts(fleet, 4, adopted_count=2)
    mover, *peers = (LinuxGuest(host) for host in (h1, h1, h4))
    for peer in peers:
        peer.wait_for_ping(mover.ipv4)
    streams = [TcpStream(peer, mover) for peer in peers]
    for host in (h2, h3, h4, h1):
        migrate_domain(mover, host)
        for stream in streams:
            stream.wait_for_progress()
        wait_for_vm(fleet, mover.mac, host=host.name)
    fleet.run_overlayctl("wait", "--moves")
    assert all(stream.finish_stream().is_clean for stream in streams)
    assert "removed 1 VM" not in fleet.run_overlayctl("audit", "--limit=1000").stdout


def test_domain_keeps_its_tags_or_gets_those_of_the_destination(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:7:7", "--libvirt-tags=true")
    mover, peer = LinuxGuest(h1), LinuxGuest(h2)
    for guest in (mover, peer):
        write_domain(guest.host, guest, tags="7")
    peer.wait_for_ping(mover.ipv4)
    stream = TcpStream(peer, mover)
    for host, tags in ((h2, [7]), (h1, [7, 8])):
        migrate_domain(mover, host, old_tags="7", new_tags=",".join(map(str, tags)))
        stream.wait_for_progress()
        wait_for_vm(fleet, mover.mac, host=host.name, tags=tags)
        fleet.run_overlayctl("wait", "--moves")
    assert stream.finish_stream().is_clean
    assert "removed 1 VM" not in fleet.run_overlayctl("audit", "--limit=1000").stdout


def test_failed_migration_is_cancelled(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    mover, peer = LinuxGuest(h1), LinuxGuest(h2)
    peer.wait_for_ping(mover.ipv4)
    stream = TcpStream(peer, mover)
    for is_source_first in (False, True):
        write_domain(h1, mover, "migration out")
        destination = TapGuest(h2, mac=mover.mac)
        write_domain(h2, destination, "migration in")
        run_hook(h2, destination)
        steps = [destination.delete_guest, lambda: write_domain(h1, mover)]
        steps.pop(is_source_first)()
        wait_until(lambda: not fleet.get_status()["moving_vms"], "the move is cancelled")
        steps.pop()()
        remove_domain(h2, destination)
        stream.wait_for_progress()
        assert find_vm(fleet, mover.mac)["host"] == "h1"
    assert stream.finish_stream().is_clean


def test_move_stays_armed_while_the_old_port_outlasts_its_domain(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    source = TapGuest(h1)
    write_domain(h1, source)
    wait_for_vm(fleet, source.mac)
    write_domain(h1, source, "migration out")
    destination = TapGuest(h2, mac=source.mac)
    write_domain(h2, destination, "migration in")
    run_hook(h2, destination)
    remove_domain(h1, source)
    # The report with this guest also has the old port.
    later_guest = TapGuest(h1)
    write_domain(h1, later_guest)
    wait_for_vm(fleet, later_guest.mac)
    assert fleet.get_status()["moving_vms"] == [find_vm(fleet, source.mac)["name"]]
    destination.announce_address()
    wait_for_vm(fleet, source.mac, host="h2")
    assert "relocated" not in fleet.run_overlayctl("audit", "--limit=1000").stdout


def test_guest_without_libvirt_is_followed_once_its_old_port_is_gone(fleet):
    h1, h2, h3 = create_reporting_hosts(
        fleet, 3, adopted_count=2,
        layout=Layout(has_firewall_bridges=True, has_libvirt_addresses=False))
    mover, peer = LinuxGuest(h1), LinuxGuest(h1)
    peer.announce_address()
    mover.wait_for_ping(peer.ipv4)
    stream = TcpStream(peer, mover)
    for host in (h2, h3, h1):
        mover.migrate_guest(host)
        wait_for_vm(fleet, mover.mac, host=host.name)
        stream.wait_for_progress()
    assert stream.finish_stream().is_clean


def test_hand_back_gives_the_kernel_a_move_that_it_has_overlapped(fleet):
    sender_host, old_host, new_host = create_reporting_hosts(fleet, 3, adopted_count=3)
    sender, mover = LinuxGuest(sender_host), LinuxGuest(old_host)
    sender.wait_for_ping(mover.ipv4)
    sender_host.agent.kill()
    with ThreadPoolExecutor() as executor, open(f"/run/netns/{sender_host.name}") as host_lock:
        # The command reads the inventory, and then waits for this lock.
        fcntl.flock(host_lock, fcntl.LOCK_EX)
        hand_back = executor.submit(sender_host.hand_back)
        wait_until(lambda: "-> FLOCK" in Path("/proc/locks").read_text(), "hand-back waits")
        migrate_domain(mover, new_host)
        fleet.run_overlayctl("wait", "--moves")
        fcntl.flock(host_lock, fcntl.LOCK_UN)
        wait_until(lambda: sender_host.get_owner() == "kernel", "the kernel has the traffic")
        entries_at_change = sender_host.run_shell("bridge fdb show")
    hand_back.result()
    expected_entry = f"{mover.mac} dev {sender_host.get_vxlan_name(100)} dst {new_host.address} "
    assert expected_entry in entries_at_change
    assert expected_entry in sender_host.run_shell("bridge fdb show")


def test_guest_arrives_while_a_hand_back_detaches_the_classifier(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    mover, peer = LinuxGuest(h1), LinuxGuest(h1)
    peer.wait_for_ping(mover.ipv4)
    for vni in range(100, 108):
        h2.create_network(vni)

    def list_attached_devices():
        return h2.run_command(BIN_DIRECTORY / "overlay-adopt", "status").stdout.split()

    wait_until(lambda: "br107" in list_attached_devices(), "every bridge has the classifier")
    hand_back = h2.start_process("hand-back", BIN_DIRECTORY / "overlay-adopt", "hand-back",
                                 "--host=h2", f"--runtime-directory={h2.runtime_directory}",
                                 env=fleet.environment)
    wait_until(lambda: "eth0" not in list_attached_devices(), "the uplink is detached")
    hand_back.send_signal(signal.SIGSTOP)
    migrate_domain(mover, h2)
    wait_for_vm(fleet, mover.mac, host="h2")
    peer.wait_for_ping(mover.ipv4)
    hand_back.send_signal(signal.SIGCONT)
    assert hand_back.wait(60) == 0
