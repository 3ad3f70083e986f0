"""Dead paths, outages and a falling MTU between adopted hosts, whose classifiers count frames."""

import os
import re
import socket
from collections import Counter
from pathlib import Path

from harness import DatagramStream, LinuxGuest, TcpStream, wait_until
from path_checks import (adopt_host, assert_clean, assert_fast_path, create_adopted_pair,
                         serialize_links, set_stage)

LANE_PORTS = range(61440, 61456)


def read_counters(host):
    return Counter(host.get_status()["counters"])


def find_busiest_port(fleet, host):
    """Returns the source port that carries most of the packets from `host`."""
    rules = "".join(f"add rule ip ports forward ip saddr {host.address} udp sport {port} counter; "
                    for port in LANE_PORTS)
    fleet.underlay.run_command(
        "nft", "add table ip ports; "
        f"add chain ip ports forward {{ type filter hook forward priority 0; }}; {rules}")

    def read_counts():
        text = fleet.underlay.run_command("nft", "list table ip ports").stdout
        matches = re.findall(r"(\d+) counter packets (\d+)", text)
        return {port: int(count) for port, count in matches}

    wait_until(lambda: max(read_counts().values()) >= 100, "a port carries frames")
    counts = read_counts()
    fleet.underlay.run_command("nft", "delete table ip ports")
    return max(counts, key=counts.get)


def check_dead_path_and_outage(fleet, sender, receiver, stream):
    """The guest's kernel drops a datagram that is sent again with an unfinished checksum."""
    host = sender.host
    fleet.underlay.add_fault(f"ip saddr {host.address} udp sport {find_busiest_port(fleet, host)}")
    wait_until(lambda: read_counters(host)["resent"] > 0, "frames are sent again")
    stream.wait_for_progress()
    fleet.underlay.remove_faults()

    start = read_counters(host)
    fleet.underlay.add_fault(f"ip saddr {host.address} ip daddr {receiver.host.address}")
    wait_until(lambda: (read_counters(host) - start)["held"] > 50, "the lanes pause")
    fleet.underlay.remove_faults()
    wait_until(lambda: (read_counters(host) - start)["resent"] > 0, "frames are sent again")


def check_falling_mtu(fleet, sender, receiver, mtu=1400):
    """The router sends no ICMP error, so only the hosts' signal can lower the guest's MTU."""
    stream = TcpStream(sender, receiver, bytes_per_second=20 << 20)
    stream.wait_for_progress()
    fleet.underlay.run_shell(
        f"ip route replace {receiver.host.address} dev {receiver.host.name}-eth0 mtu lock {mtu}; "
        "nft 'add table ip errors; add chain ip errors output "
        "{ type filter hook output priority 0; }; add rule ip errors output ip protocol icmp drop'")
    wait_until(lambda: f"mtu {mtu - 50}" in sender.run_shell(f"ip route get {receiver.ipv4}"),
               "the guest gets a too-big signal")
    assert_clean(stream)


def test_dead_path_and_outage_lose_no_datagram(fleet):
    sender, receiver = create_adopted_pair(fleet)
    set_stage(fleet, "switched")
    stream = DatagramStream(sender, receiver, frame_size=1000)
    assert_fast_path(sender.host, "geneve", directions=["sent"])
    assert_fast_path(receiver.host, "geneve", directions=["received"])
    check_dead_path_and_outage(fleet, sender, receiver, stream)
    assert_fast_path(receiver.host, "geneve", directions=["received"])
    assert_clean(stream)
    assert read_counters(sender.host)["too_big_suspected"] == 0


def test_falling_mtu_signals_large_segments(fleet):
    sender, receiver = create_adopted_pair(fleet)
    stream = TcpStream(sender, receiver, bytes_per_second=20 << 20)
    assert_fast_path(sender.host, "vxlan", directions=["sent"])
    assert_fast_path(receiver.host, "vxlan", directions=["received"])
    check_falling_mtu(fleet, sender, receiver)
    assert_clean(stream)
    assert read_counters(sender.host)["too_big_late"] > 0


def test_brief_fall_of_the_mtu_signals_exactly_the_lost_frames(fleet):
    """The router drops 5 of 40 large datagrams, and the MTU is back before any probe."""
    sender, receiver = create_adopted_pair(fleet)
    serialize_links(sender, receiver)
    with receiver.enter_namespace():
        server = socket.socket(type=socket.SOCK_DGRAM)
    with sender.enter_namespace():
        client = socket.socket(type=socket.SOCK_DGRAM)
    stream = DatagramStream(sender, receiver)
    assert_fast_path(sender.host, "vxlan", directions=["sent"])
    assert_fast_path(receiver.host, "vxlan", directions=["received"])
    fleet.underlay.add_fault(f"ip saddr {sender.host.address} udp length 1259")
    with server, client:
        server.bind((receiver.ipv4, 0))
        server.settimeout(10)
        for number in range(40):
            client.sendto(bytes([number]) * (1200 + (10 <= number < 15)), server.getsockname())
        assert [server.recv(2000)[0] for _ in range(35)] == [*range(10), *range(15, 40)]
    wait_until(lambda: read_counters(sender.host)["too_big_suspected"] >= 5, "5 events", 10)
    assert_clean(stream)
    assert read_counters(sender.host)["too_big_suspected"] == 5


def test_faults_beside_the_previous_release(fleet):
    """That release reports and expects hashes instead of counts."""
    release = Path(os.environ["PREVIOUS_RELEASE"])
    old_host, new_host = fleet.create_hosts(2)
    old_guest, new_guest = LinuxGuest(old_host), LinuxGuest(new_host)
    fleet.apply_inventory()
    for host in fleet.hosts:
        # As a NIC does, so that no packet arrives with an unfinished checksum.
        host.run_shell("ethtool -K eth0 tx off gro on")
    old_host.start_daemon(bin_directory=release)
    adopt_host(old_host, bin_directory=release)
    adopt_host(new_host)
    for sender, receiver, mtu in ((old_guest, new_guest, 1400), (new_guest, old_guest, 1300)):
        stream = DatagramStream(sender, receiver, frame_size=1200)
        stream.wait_for_progress()
        check_dead_path_and_outage(fleet, sender, receiver, stream)
        assert_clean(stream)
        check_falling_mtu(fleet, sender, receiver, mtu)
