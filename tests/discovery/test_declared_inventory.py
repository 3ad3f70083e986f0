"""The agent and take-over, while a cloud edits the inventory itself."""

import fcntl
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import FrameStream, Layout, LinuxGuest, TapGuest, wait_until
from scripted_cloud import wait_for_agents


def test_entry_of_a_removed_vm_does_not_block_a_take_over(fleet):
    h1, h2 = hosts = fleet.create_hosts(2)
    resident, removed, _ = map(LinuxGuest, (h1, h2, h2))
    resident.wait_for_ping(removed.ipv4)
    fleet.apply_inventory()
    for host in hosts:
        host.start_agent()
    wait_for_agents(fleet)
    fleet.run_overlayctl("wait")
    resident.wait_for_ping(removed.ipv4)
    removed.delete_guest()
    fleet.run_overlayctl("vm", "remove", removed.name, "--wait")
    assert removed.mac not in h1.run_shell("bridge fdb show")
    h1.take_over()


def test_take_over_waits_for_the_entry_of_a_new_remote_vm(fleet):
    h1, h2 = fleet.create_hosts(2)
    receiver, _ = map(TapGuest, (h1, h2))
    fleet.apply_inventory()
    h1.start_daemon()
    fleet.run_overlayctl("wait")
    [port] = re.findall(rf"{h1.address}]?:(\d+) .*overlayd", h1.run_shell("ss -Htnp"))
    h1.run_command("nft", "add table ip delay; add chain ip delay input { type filter hook input "
                   f"priority 0; }}; add rule ip delay input tcp dport {port} drop")
    sender = TapGuest(h2)
    fleet.apply_inventory()
    stream = FrameStream(sender, receiver, 100)
    stream.wait_for_progress()
    with ThreadPoolExecutor() as executor:
        take_over = executor.submit(h1.take_over)
        wait_until(lambda: stream.sent_count >= 300, "the guest has sent for 3 s")
        h1.run_command("nft", "delete table ip delay")
    take_over.result()
    stream.wait_for_progress()
    report = stream.finish_stream()
    assert report.is_clean, report


def test_agent_writes_entries_while_a_take_over_waits(fleet):
    h1, h2, h3 = fleet.create_hosts(3, Layout(has_static_peers=False))
    for host in (h1, h2):
        TapGuest(host)
    fleet.apply_inventory()
    h1.start_agent()
    h1.start_daemon()
    wait_until(lambda: has_flood_entry(h1), "h1 has its entries")
    h1.daemon.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        take_over = executor.submit(h1.take_over)
        try:
            wait_until(lambda: re.search(r"LISTEN +1 .*/admin.sock", h1.run_shell("ss -Hxl")),
                       "the command has connected to overlayd")
            TapGuest(h3)
            fleet.apply_inventory()
            wait_until(lambda: f"dst {h3.address} " in h1.run_shell("bridge fdb show"),
                       "the agent has added h3")
            assert not take_over.done()
        finally:
            h1.daemon.send_signal(signal.SIGCONT)
    take_over.result()


def test_port_that_is_deleted_during_a_hand_back_does_not_stop_it(fleet):
    [host] = fleet.create_hosts(1)
    guest = TapGuest(host)
    fleet.apply_inventory()
    host.take_over()
    with ThreadPoolExecutor() as executor, open(f"/run/netns/{host.name}") as entry_lock:
        # The command lists the ports, and then waits for this lock.
        fcntl.flock(entry_lock, fcntl.LOCK_EX)
        hand_back = executor.submit(host.hand_back)
        wait_until(lambda: "-> FLOCK" in Path("/proc/locks").read_text(), "hand-back waits")
        guest.delete_guest()
    hand_back.result()
    assert host.get_owner() == "kernel"


def has_flood_entry(host):
    return "00:00:00:00:00:00" in host.run_shell("bridge fdb show")


def test_agent_writes_no_entry_for_a_managed_host(fleet):
    """After a reboot, its guests would otherwise send past overlayd."""
    h1, h2 = hosts = fleet.create_hosts(2, Layout(has_static_peers=False))
    for host in hosts:
        LinuxGuest(host)
    fleet.apply_inventory()
    fleet.inventory_path.write_text(
        fleet.inventory_path.read_text().replace("managed = false", "managed = true", 1))
    fleet.run_overlayctl("apply", fleet.inventory_path)
    for host in hosts:
        host.start_agent()
    wait_for_agents(fleet)
    wait_until(lambda: has_flood_entry(h2), "h2 has its entries")
    fleet.run_overlayctl("vm", "set-tags", fleet.guests[1].name, 1, "--wait", "--skip-absent")
    assert not has_flood_entry(h1)
    fleet.apply_inventory()
    wait_until(lambda: has_flood_entry(h1), "h1 has its entries")
