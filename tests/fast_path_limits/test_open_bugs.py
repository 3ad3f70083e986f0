"""Expected failures. A failed precondition raises SetupError, which no marker accepts."""

import select
import signal
import socket
import struct
import sys
from pathlib import Path

import pytest

from harness import (DatagramStream, FrameStream, Layout, LinuxGuest, Namespace, SetupError,
                     TapGuest, poll_until, wait_until)
from harness.guest import BROADCAST_MAC, ETHER_TYPE

sys.path.append(str(Path(__file__).parents[1] / "discovery"))
from scripted_cloud import (create_reporting_hosts, get_error, wait_for_vm,  # noqa: E402
                            write_domain)

UDP_SEGMENT = 103
SEGMENT_SIZE = 1400
SEGMENT_COUNT = 40
# 1.8 MB, which takes 90 ms at 20 MB/s. Sending it takes about a millisecond.
BURST_PACKET_COUNT = 32
# A lane may be 200 KB ahead of its rate for copies, which is about 150 frames.
MIN_KERNEL_BURST_FRAME_COUNT = 500


class BurstStream(DatagramStream):
    def send_burst(self):
        """Sends large packets in the stream's flow, which the receiver does not count."""
        option = (socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", SEGMENT_SIZE))
        with socket.fromfd(self._output, socket.AF_INET, socket.SOCK_DGRAM) as client:
            for _ in range(BURST_PACKET_COUNT):
                client.sendmsg([bytes(SEGMENT_SIZE * SEGMENT_COUNT)], [option])


def mark_open_bug(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


def create_adopted_pair(fleet):
    guests = [LinuxGuest(host) for host in fleet.create_hosts(2)]
    fleet.apply_inventory()
    fleet.adopt_hosts()
    for guest, other in (guests, guests[::-1]):
        guest.run_shell(f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev eth0")
    guests[0].wait_for_ping(guests[1].ipv4)
    return guests


def read_kernel_frame_count(host):
    return host.get_status()["counters"].get("sent_bypass", 0)


def wait_for_kernel_frames(host, count):
    expected_count = read_kernel_frame_count(host) + count
    wait_until(lambda: read_kernel_frame_count(host) >= expected_count,
               f"the kernel of {host.name} has sent {count} frames")


def drop_source_port(underlay, host):
    """Drops the packets from the source port of the next large packet that `host` sends."""
    tunnel_match = f"ip saddr {host.address} udp dport 4789"
    underlay.run_command("nft", f"""table ip faults {{
        set ports {{ typeof udp sport; size 1; flags dynamic; }}
        chain forward {{
            type filter hook forward priority 0
            {tunnel_match} ip length > {SEGMENT_SIZE} @th,96,24 100 add @ports {{ udp sport }}
            {tunnel_match} udp sport @ports drop
        }}
    }}""")


def test_dead_path_does_not_stall_a_fast_lane(fleet):
    sender, receiver = create_adopted_pair(fleet)
    stream = BurstStream(sender, receiver)

    def send_burst_into_dead_path():
        """Returns false if the burst was punted, which leaves overlayd a copy of each frame."""
        wait_for_kernel_frames(sender.host, 1000)
        drop_source_port(fleet.underlay, sender.host)
        stream.max_gap_s = 0
        start_count = read_kernel_frame_count(sender.host)
        stream.send_burst()
        burst_frame_count = read_kernel_frame_count(sender.host) - start_count
        stream.wait_for_progress()
        if "elements" not in fleet.underlay.run_shell("nft list set ip faults ports"):
            raise SetupError("no packet of the burst has reached the underlay")
        fleet.underlay.remove_faults()
        return burst_frame_count >= MIN_KERNEL_BURST_FRAME_COUNT

    wait_until(send_burst_into_dead_path, "the kernel has sent a burst", 120)
    assert stream.finish_stream().max_gap_s < 1.5


def test_guest_without_libvirt_is_reachable_before_its_old_port_is_gone(fleet):
    old_host, new_host, peer_host = create_reporting_hosts(
        fleet, 3, adopted_count=3, layout=Layout(has_libvirt_addresses=False))
    mover, peer = LinuxGuest(old_host), LinuxGuest(peer_host)
    peer.announce_address()
    mover.wait_for_ping(peer.ipv4)
    results = []

    def ping_peer():
        results.append(poll_until(lambda: mover.can_ping(peer.ipv4, 0.2), 10))

    mover.migrate_guest(new_host, on_resumed=ping_peer)
    wait_for_vm(fleet, mover.mac, host=new_host.name)
    mover.wait_for_ping(peer.ipv4)
    assert results == [True]


def test_silent_guest_without_libvirt_does_not_block_a_take_over(fleet):
    [host] = create_reporting_hosts(
        fleet, 1, adopted_count=0, layout=Layout(has_libvirt_addresses=False))
    guest = TapGuest(host)
    result = host.take_over(check=False)
    if result.returncode != 0 and guest.port not in result.stderr:
        raise SetupError(f"take-over failed for another reason: {result.stderr}")
    assert result.returncode == 0, result.stderr


def test_empty_ip6tables_legacy_table_keeps_the_bypass(fleet):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        LinuxGuest(host)
    fleet.apply_inventory()
    hosts[0].run_shell("ip6tables-legacy --list")
    fleet.adopt_hosts()

    def is_on_bypass(host):
        return [port.get("path") for port in host.get_status()["ports"]] == ["bypass"]

    wait_until(lambda: is_on_bypass(hosts[1]), "the host without a table uses the bypass")
    assert poll_until(lambda: is_on_bypass(hosts[0]), 5), hosts[0].get_status()["ports"]


@pytest.mark.parametrize("group", [0, pytest.param(7, marks=pytest.mark.xfail(
    reason="a port in an operator's group is known only by its ifindex", strict=True,
    raises=AssertionError))])
def test_new_port_with_a_reused_ifindex_is_blocked_while_overlayd_is_down(fleet, group):
    [host] = fleet.create_hosts(1)
    sender, receiver, deleted = (LinuxGuest(host) for _ in range(3))
    fleet.apply_inventory()
    fleet.adopt_hosts()
    ifindex = host.run_shell(f"ip -oneline link show {deleted.port}").split(":")[0]
    host.stop_daemon()
    deleted.delete_guest()
    successor = Namespace(fleet, "successor")
    host.run_shell(f"ip link add vnet9 index {ifindex} group {group} master br100 up type veth "
                   f"peer eth0 netns {successor.name}")
    successor.run_shell("ip link set eth0 up")
    wait_until(lambda: "state forwarding" in host.run_shell("ip -details link show vnet9"),
               "the bridge forwards to vnet9")
    with successor.enter_namespace():
        sniffer = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    with sniffer:
        sniffer.bind(("eth0", ETHER_TYPE))
        stream = FrameStream(sender, receiver, destination_mac=BROADCAST_MAC)
        wait_until(lambda: stream.received_count >= 100, "100 broadcasts have arrived")
        stream.finish_stream()
        assert not select.select([sniffer], [], [], 0)[0], "vnet9 has received a broadcast"
    successor.run_shell(f"ip link set eth0 address {deleted.mac}; "
                        f"ip address add {deleted.ipv4}/24 dev eth0; "
                        f"ip neighbor add {receiver.ipv4} lladdr {receiver.mac} dev eth0; "
                        f"ping -c 3 -i 0.01 -W 0.1 {receiver.ipv4} || true")
    assert "IcmpInEchos" not in receiver.run_shell("nstat --ignore --noupdate")

    host.start_daemon()
    sender.wait_for_ping(receiver.ipv4)
    host.hand_back()
    assert "group 20310" not in host.run_shell("ip link show")


@pytest.mark.parametrize("keeps_group", [False, True])
def test_port_that_was_off_its_bridge_at_a_hand_back_is_blocked_like_a_new_one(fleet, keeps_group):
    [host] = fleet.create_hosts(1)
    sender, receiver, other_tenant = TapGuest(host), TapGuest(host), TapGuest(host, vni=200)
    fleet.apply_inventory()
    host.take_over()
    host.stop_daemon()
    host.run_shell(f"ip link set {other_tenant.port} nomaster")
    host.hand_back()
    if keeps_group:
        # As after a hand-back by release 0.4.0, or beside a paused device keeper.
        host.run_shell(f"ip link set {other_tenant.port} group 20310")
    fleet.run_overlayctl("vm", "remove", other_tenant.name)
    host.take_over()
    host.stop_daemon()
    host.run_shell(f"ip link set {other_tenant.port} master br100")
    wait_until(lambda: "state forwarding" in host.run_shell(f"ip -d link show {other_tenant.port}"),
               f"the bridge forwards to {other_tenant.port}")
    stream = FrameStream(sender, receiver, destination_mac=BROADCAST_MAC)
    wait_until(lambda: stream.received_count >= 100, "100 broadcasts have arrived")
    stream.finish_stream()
    assert other_tenant.read_sequence_numbers() == []


@pytest.mark.xfail(reason="the new ports of a host share one queue, which a flood fills unless "
                   "overlayd reads it in time", strict=False, raises=AssertionError)
def test_flood_from_a_new_port_drops_no_first_frame_of_another_tenant(fleet):
    [host] = create_reporting_hosts(fleet, 1, adopted_count=1)
    receiver, flood_receiver = TapGuest(host), TapGuest(host, vni=200)
    for guest in (receiver, flood_receiver):
        write_domain(host, guest)
        wait_for_vm(fleet, guest.mac)
    host.agent.send_signal(signal.SIGSTOP)
    sender, flooder = TapGuest(host), TapGuest(host, vni=200)
    for number in range(20):
        sender.send_frame(receiver.mac, number)
        for _ in range(5000):
            flooder.send_frame(flood_receiver.mac, 0, frame_size=1500)
    write_domain(host, sender)
    host.agent.send_signal(signal.SIGCONT)
    wait_for_vm(fleet, sender.mac)
    numbers = []
    poll_until(lambda: numbers.extend(receiver.read_sequence_numbers()) or len(numbers) >= 20, 5)
    assert numbers == list(range(20))


def test_late_prerouting_chain_is_named_in_the_hosts_error(fleet):
    host = create_adopted_pair(fleet)[0].host
    host.run_command("nft", "add table ip late; add chain ip late masked "
                     "{ type filter hook prerouting priority -401; }")
    assert poll_until(lambda: "masked" in get_error(host), 10)
