"""A veth uplink passes a kernel's partial checksums and aggregates to a host with TAP ports."""

import os
import select
import socket
import struct

import pytest

from harness import DatagramStream, LinuxGuest, Namespace, TcpStream, wait_until
from harness.guest import ETHER_TYPE
from path_checks import adopt_host, assert_clean, serialize_links

UDP_SEGMENT = 103
SEGMENT_SIZE = 1000
# The last segment is shorter.
AGGREGATE_SIZE = 20 * SEGMENT_SIZE + 3


def create_tap_guest(fleet, host):
    """Starts `host` as a managed one that is not adopted, and returns its guest."""
    guest = Namespace(fleet, "receiver")
    guest.ipv4, guest.ipv6, guest.mac = "10.100.0.99", "fd00:100::99", "52:54:00:00:00:63"
    fleet.apply_inventory()
    fleet.inventory_path.write_text(
        fleet.inventory_path.read_text().replace("managed = false", "", 1)
        + f'[[vm]]\nname = "receiver"\nnetwork = "vni-100"\nhost = "{host.name}"\n'
        f'mac = "{guest.mac}"\nport = "tap"\ninterface = "tap0"\n')
    fleet.run_overlayctl("apply", fleet.inventory_path)
    host.config_path.write_text(
        host.config_path.read_text().replace("vxlan_receive_port = 14789", ""))
    host.start_daemon()
    wait_until(lambda: "tap0" in host.run_shell("ip link"), "overlayd has created tap0")
    host.run_shell(f"ip link set tap0 netns {guest.name}")
    guest.run_shell(f"ip link set tap0 name eth0 address {guest.mac} up; "
                    f"ip address add {guest.ipv4}/24 dev eth0; "
                    f"ip address add {guest.ipv6}/64 dev eth0 nodad")
    return guest


def check_udp_aggregate(sender, receiver):
    payload = os.urandom(AGGREGATE_SIZE)
    with receiver.enter_namespace():
        server = socket.socket(type=socket.SOCK_DGRAM)
    with sender.enter_namespace():
        client = socket.socket(type=socket.SOCK_DGRAM)
    with server, client:
        server.bind((receiver.ipv4, 0))
        server.settimeout(30)
        client.connect(server.getsockname())
        client.sendmsg([payload], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", SEGMENT_SIZE))])
        for offset in range(0, AGGREGATE_SIZE, SEGMENT_SIZE):
            assert server.recv(AGGREGATE_SIZE) == payload[offset:offset + SEGMENT_SIZE]


@pytest.mark.parametrize("is_sender_adopted", [False, True], ids=["kernel_vxlan", "adopted"])
def test_tap_port_gets_valid_checksums_over_a_veth_pair(fleet, is_sender_adopted):
    tap_host, sender_host = fleet.create_hosts(2)
    sender = LinuxGuest(sender_host)
    serialize_links(sender)
    receiver = create_tap_guest(fleet, tap_host)
    if is_sender_adopted:
        adopt_host(sender_host)
    sender.wait_for_ping(receiver.ipv4)
    streams = [DatagramStream(sender, receiver), TcpStream(sender, receiver),
               TcpStream(sender, receiver, address=receiver.ipv6)]
    wait_until(lambda: all(stream.received_count > 1 << 20 for stream in streams[1:]),
               "each TCP stream has carried 1 MiB")
    check_udp_aggregate(sender, receiver)
    assert_clean(*streams)
    assert "InCsumErrors" not in receiver.run_shell("nstat --ignore --noupdate")
    assert tap_host.get_status()["counters"].get("drop_malformed", 0) == 0
    if is_sender_adopted:
        # The receiver could not tell the fast path's aggregates from runs of datagrams.
        assert sender_host.get_status()["counters"].get("kernel_sent", 0) == 0


def check_forged_tunnel_header(fleet, tap_host, sender_host, on_started=lambda: None):
    neighbor, other_tenant = LinuxGuest(sender_host), LinuxGuest(sender_host, vni=200)
    serialize_links(neighbor, other_tenant)
    receiver = create_tap_guest(fleet, tap_host)
    on_started()
    neighbor.wait_for_ping(receiver.ipv4)
    other_tenant.run_shell("ip neighbor replace 10.200.0.99 lladdr 52:54:00:00:00:64 dev eth0")
    addresses = bytes.fromhex((receiver.mac + neighbor.mac).replace(":", ""))
    tunnel_packet = struct.pack("!II", 0x08000000, 100 << 8) + addresses + ETHER_TYPE.to_bytes(2)
    # The VXLAN, Ethernet, IPv4 and UDP headers.
    payload = bytes(SEGMENT_SIZE - 50) + tunnel_packet.ljust(SEGMENT_SIZE, b"\0")
    with receiver.enter_namespace():
        sniffer = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    with other_tenant.enter_namespace():
        client = socket.socket(type=socket.SOCK_DGRAM)
    with sniffer, client:
        sniffer.bind(("eth0", ETHER_TYPE))
        client.sendmsg([payload], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", SEGMENT_SIZE))],
                       0, ("10.200.0.99", 9))
        neighbor.wait_for_ping(receiver.ipv4)
        assert not select.select([sniffer], [], [], 0)[0], "a frame has crossed from VNI 200 to 100"


def test_payload_of_a_udp_aggregate_is_not_read_as_a_tunnel_packet(fleet):
    check_forged_tunnel_header(fleet, *fleet.create_hosts(2))


def enable_gro(fleet, host):
    # A veth device uses NAPI only for a peer without TCP segmentation offload.
    host.run_shell("ethtool -K eth0 gro on")
    fleet.underlay.run_shell(f"ethtool -K {host.name}-eth0 tso off")


def test_forged_tunnel_header_over_a_veth_pair_with_gro(fleet):
    tap_host, sender_host = fleet.create_hosts(2)
    enable_gro(fleet, tap_host)
    check_forged_tunnel_header(fleet, tap_host, sender_host)


@pytest.mark.xfail(reason="the socket keeps UDP_GRO, so an aggregate resembles a run",
                   strict=True, raises=AssertionError)
def test_forged_tunnel_header_after_gro_is_turned_on(fleet):
    tap_host, sender_host = fleet.create_hosts(2)
    check_forged_tunnel_header(fleet, tap_host, sender_host, lambda: enable_gro(fleet, tap_host))
