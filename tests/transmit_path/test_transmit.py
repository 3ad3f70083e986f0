"""Linux guests' packets with offloads, from an adopted host to a kernel VXLAN host."""

import signal
import socket
from collections import Counter

from harness import LinuxGuest, TcpStream, wait_until

UDP_SEGMENT = 103


def create_pair(fleet, **options):
    sender, receiver = (LinuxGuest(host) for host in fleet.create_hosts(2))
    fleet.apply_inventory(keys_by_vm={sender: options.get("keys", "")})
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

    with receiver.enter_namespace():
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with sender.enter_namespace():
        client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((receiver.ipv4, 0))
    server.settimeout(10)
    client.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1000)
    datagrams = [bytes([index]) * 1000 for index in range(20)] + [b"last"]
    for _ in range(3):
        client.sendto(b"".join(datagrams), server.getsockname())
        assert [server.recv(2000) for _ in datagrams] == datagrams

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
