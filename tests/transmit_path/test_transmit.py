"""Linux guests' packets with offloads, from an adopted host to a kernel VXLAN host."""

import signal
import socket
from collections import Counter

from harness import LinuxGuest, TcpStream, wait_until

ETH_P_ALL = 3
UDP_SEGMENT = 103
DATAGRAMS = [bytes([index]) * 1000 for index in range(20)] + [b"last"]
PASSING_BYTE_COUNT = 30000


def create_pair(fleet, keys=""):
    sender, receiver = (LinuxGuest(host) for host in fleet.create_hosts(2))
    fleet.apply_inventory(keys_by_vm={sender: keys})
    fleet.adopt_hosts(sender.host)
    return sender, receiver


def read_counters(host):
    counters = Counter(host.get_status()["counters"])
    counters["classifier"] = counters["sent_bridged"] + counters["sent_bypass"]
    return counters


def wait_for_classifier(host, frame_count=1000):
    """Waits until the classifier has sent that many frames in a row."""
    start = read_counters(host)

    def has_enough_frames():
        nonlocal start
        counters = read_counters(host)
        increase = counters - start
        # The two counters are read at different times.
        if increase["classifier"] < 0.9 * increase["sent_vxlan"]:
            start = counters
        return (counters - start)["classifier"] >= frame_count

    wait_until(has_enough_frames, f"the classifier of {host.name} sends the frames")


def connect_with_segmentation(sender, receiver):
    """Returns two UDP sockets. The first sends DATAGRAMS as one aggregate."""
    with receiver.enter_namespace():
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with sender.enter_namespace():
        client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((receiver.ipv4, 0))
    server.settimeout(10)
    client.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(DATAGRAMS[0]))
    client.connect(server.getsockname())
    return client, server


def open_sniffer(host):
    with host.enter_namespace():
        sniffer = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    sniffer.bind(("eth0", ETH_P_ALL))
    sniffer.settimeout(10)
    return sniffer


def read_aggregate_port(sniffer):
    """Returns the source port of the next UDP packet that exceeds the uplink's MTU."""
    while len(packet := sniffer.recv(4000)) < 4000 or packet[9] != socket.IPPROTO_UDP:
        pass
    return int.from_bytes(packet[20:22], "big")


def test_bulk_tcp_returns_to_the_classifier_after_a_punt(fleet):
    sender, receiver = create_pair(fleet)
    for address in (receiver.ipv4, receiver.ipv6):
        stream = TcpStream(sender, receiver, bytes_per_second=1 << 40, address=address)
        wait_for_classifier(sender.host)
        sender.host.daemon.send_signal(signal.SIGSTOP)
        # The fragments of this echo request block the route, and the window fills the relay.
        sender.run_command("ping", "-qc1", "-W0.2", "-s3000", address, check=False)
        sender.host.daemon.send_signal(signal.SIGCONT)
        wait_for_classifier(sender.host, 20000)
        assert stream.finish_stream().is_clean


def test_udp_segments_and_a_guests_own_tunnel_arrive(fleet):
    sender, receiver = create_pair(fleet)
    stream = TcpStream(sender, receiver)
    wait_for_classifier(sender.host)
    assert stream.finish_stream().is_clean

    client, server = connect_with_segmentation(sender, receiver)
    for _ in range(3):
        client.send(b"".join(DATAGRAMS))
        assert [server.recv(2000) for _ in DATAGRAMS] == DATAGRAMS

    # Linux cannot add a second tunnel to such a packet's offloads, so overlayd sends it.
    for guest, peer in ((sender, receiver), (receiver, sender)):
        guest.run_shell(
            f"ip link add inner up type vxlan id 5 remote {peer.ipv4} dstport 4789 dev eth0; "
            f"ip address add 172.16.0.{guest.index}/24 dev inner"
        )
    stream = TcpStream(sender, receiver, address=f"172.16.0.{receiver.index}")
    for _ in range(10):
        stream.wait_for_progress()
    assert stream.finish_stream().is_clean
    assert not any(name.startswith("drop_") for name in +read_counters(sender.host))


def test_rate_limit_applies_in_the_classifier(fleet):
    sender, receiver = create_pair(fleet, keys="rate_limit_mbit = 50")
    stream = TcpStream(sender, receiver, bytes_per_second=1 << 40)
    wait_for_classifier(sender.host)
    wait_until(lambda: read_counters(sender.host)["drop_limit"] > 0, "the limit drops frames")
    assert stream.finish_stream().is_clean


def test_aggregates_that_a_dead_path_takes_are_sent_again(fleet):
    sender, receiver = (LinuxGuest(host) for host in fleet.create_hosts(2))
    fleet.apply_inventory()
    fleet.adopt_hosts()
    sender.wait_for_ping(receiver.ipv4)
    client, server = connect_with_segmentation(sender, receiver)

    def exchange_aggregates():
        client.send(b"".join(DATAGRAMS))
        assert [server.recv(2000) for _ in DATAGRAMS] == DATAGRAMS

    def is_sent_by_classifier():
        count = read_counters(sender.host)["classifier"]
        exchange_aggregates()
        return read_counters(sender.host)["classifier"] >= count + len(DATAGRAMS)

    wait_until(is_sent_by_classifier, "the classifier sends the aggregates")
    with open_sniffer(sender.host) as sniffer:
        wait_until(is_sent_by_classifier, "the classifier sends an aggregate")
        port = read_aggregate_port(sniffer)
    # One more aggregate passes, so the fence's reply must name its last datagram.
    fleet.underlay.add_fault(
        f"ip saddr {sender.host.address} udp sport {port} quota over {PASSING_BYTE_COUNT} bytes"
    )
    exchange_aggregates()
    exchange_aggregates()
    assert read_counters(sender.host)["resent"] >= len(DATAGRAMS)
