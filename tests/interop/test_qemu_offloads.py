"""A Linux guest in QEMU uses the offloads and the queue pairs of its vhost-user port."""

import os
import re

from qemu_guest import EchoTransfer, QemuGuest
from running_lab import format_fleet, format_vm, start_lab, wait_until

PAIR_COUNT = 4
MAX_FRAME_SIZE = 1514
GUEST_IPV6 = "fd00::2"
VMS = (format_vm("client", "h0", "192.168.7.1", tags=range(15))
       + format_vm("guest", "h1", "192.168.7.2", guest="external", tags=range(15)))
# With these tags in Geneve, the lab's underlay carries IP packets of 1,486 bytes.
MAX_SEGMENT_SIZE = 1486 - 40


def add_ipv6_addresses(lab, guest):
    guest.run_shell("sysctl -w net.ipv6.conf.eth0.accept_dad=0 && "
                    f"ip address add {GUEST_IPV6}/64 dev eth0")
    lab.run_shell("client", "ip address add fd00::1/64 dev eth0 nodad")


def reload_driver(guest):
    """The guest negotiates its features again, as after a reboot."""
    guest.run_shell("rmmod virtio_net && insmod /modules/*virtio_net.ko && "
                    "ip address add $guest_address dev eth0 && ip link set eth0 up")


def migrate_guest(lab, directory, guest, host, pair_count=1):
    lab.run_overlayctl("vm", "move", "guest", host, "--wait")
    destination = QemuGuest(lab, directory, "guest", host, is_incoming=True, pair_count=pair_count)
    guest.start_migration(destination)
    guest.finish_migration()
    lab.run_overlayctl("wait", "--moves")
    return destination


def sum_queue_counters(counters, direction, name):
    return sum(counters.get(f"{direction}_queue_{index}_{name}", 0) for index in range(PAIR_COUNT))


def wait_for_large_packets(guest, transfer):
    """Only packets with segmentation offload can raise the mean size above the MTU's."""
    def has_large_mean_sizes():
        before = guest.read_counters()
        transfer.wait_for_progress(500_000)
        after = guest.read_counters()
        change = {name: value - before[name] for name, value in after.items()}
        return all(sum_queue_counters(change, direction, "bytes")
                   > (MAX_FRAME_SIZE + 100) * sum_queue_counters(change, direction, "packets")
                   for direction in ("rx", "tx"))

    wait_until(has_large_mean_sizes, "the guest sends and receives large packets")


def check_all_queues_are_used(lab, guest):
    """The guest resets 100 connections, each of which is a flow in both directions."""
    before = guest.read_counters()
    lab.run_command("client", "/usr/bin/python3", "-c", "from socket import socket\n"
                    "for port in range(100, 200): socket().connect_ex(('192.168.7.2', port))")
    after = guest.read_counters()
    for name in (f"{direction}_queue_{index}_packets"
                 for direction in ("rx", "tx") for index in range(PAIR_COUNT)):
        assert after[name] > before[name], name


def check_segments(lab, guest, is_order_kept=True):
    counters = guest.read_counters()
    assert counters["InCsumErrors"] == lab.read_kernel_counter("client", "TcpInCsumErrors") == 0
    if is_order_kept:
        assert counters["TCPOFOQueue"] == 0
        assert lab.read_kernel_counter("client", "TcpExtTCPOFOQueue") == 0


def test_offloads_and_queues_through_a_handover_a_crash_and_a_migration(tmp_path):
    with start_lab(tmp_path, format_fleet(3) + VMS) as lab:
        guest = QemuGuest(lab, tmp_path, "guest", "h1", pair_count=PAIR_COUNT)
        assert guest.has_offloads()
        add_ipv6_addresses(lab, guest)
        transfers = []
        for address in (GUEST_IPV6, None):
            transfers.append(EchoTransfer(lab, "client", "guest", address))
            wait_for_large_packets(guest, transfers[-1])

        def wait_for_progress():
            for transfer in transfers:
                transfer.wait_for_progress(300_000)

        for count in (4, 2, 3, 1, 4):
            guest.run_shell(f"ethtool -L eth0 combined {count}")
            wait_for_progress()
        lab.run_step(action="upgrade", hosts="h1", build="overlayd")
        wait_for_progress()
        check_all_queues_are_used(lab, guest)
        check_segments(lab, guest)

        lab.run_step(action="kill", hosts="h1", duration_s=0)
        wait_for_progress()
        guest = migrate_guest(lab, tmp_path, guest, "h2", PAIR_COUNT)
        wait_for_progress()
        check_all_queues_are_used(lab, guest)
        wait_for_large_packets(guest, transfers[0])

        lab.run_step(action="stage", stage="switched")
        wait_until(lambda: guest.read_counters()["InDestUnreachs"] > 0,
                   "the guest's segments have got a too-big signal")
        wait_for_progress()
        wait_for_large_packets(guest, transfers[0])
        lab.run_shell("client", "ip route flush cache")
        EchoTransfer(lab, "client", "guest").wait_for_progress(300_000)
        sizes = re.findall(r" mss:(\d+)", lab.run_shell("client", "ss -4Htni"))
        assert len(sizes) == 2 and max(map(int, sizes)) <= MAX_SEGMENT_SIZE
        check_segments(lab, guest, is_order_kept=False)
        lab.stop()


def test_offloads_begin_once_the_previous_release_is_gone(tmp_path):
    scenario = format_fleet(3) + '[[hosts]]\nselect = "all"\nrelease = "previous"\n' + VMS
    with start_lab(tmp_path, scenario, "--previous-release", os.environ["PREVIOUS_RELEASE"]) as lab:
        def hand_over(hosts, release, **keys):
            lab.run_step(action="upgrade", hosts=hosts, build="overlayd", release=release, **keys)
            transfer.wait_for_progress(300_000)

        def move_guest(host):
            destination = migrate_guest(lab, tmp_path, guest, host)
            reload_driver(destination)
            transfer.wait_for_progress(300_000)
            return destination

        guest = QemuGuest(lab, tmp_path, "guest", "h1")
        transfer = EchoTransfer(lab, "client", "guest")
        hand_over("h1", "current")
        check_segments(lab, guest)
        for host in ("h2", "h1"):
            guest = move_guest(host)
            assert not guest.has_offloads()
        hand_over("h1", "previous")

        hand_over("all", "current")
        guest = move_guest("h2")
        assert guest.has_offloads()
        hand_over("h2", "previous", expect_refusal=True)

        # A host keeps its offer when the previous release returns to another, and across a restart.
        hand_over("h0", "previous")
        lab.run_step(action="kill", hosts="h1", duration_s=0)
        guest = move_guest("h1")
        assert guest.has_offloads()
        wait_for_large_packets(guest, transfer)
        check_segments(lab, guest, is_order_kept=False)
        lab.stop()
