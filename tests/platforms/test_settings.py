"""The settings of VXLAN devices that an adopted host preserves, and the layouts that it refuses."""

import socket
import struct

from harness import (FrameStream, Layout, LinuxGuest, SwitchedUnderlay, TapGuest, TcpStream,
                     wait_until)
from harness.guest import BROADCAST_MAC

MANAGEMENT_VNI = b"\xff\xff\xff"
GROUP_LAYOUT = Layout(vxlan_options="group {group} dev eth0", has_static_peers=False)


def read_outer_headers(host, source, packet_count=200):
    """Returns the (UDP port, TTL, DSCP) of the next tenant packets from `source` to `host`."""
    with host.enter_namespace():
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        capture.bind(("eth0", 3))
    capture.settimeout(30)
    headers = []
    with capture:
        while len(headers) < packet_count:
            packet = capture.recv(64)
            if (packet[9] == socket.IPPROTO_UDP and packet[32:35] != MANAGEMENT_VNI
                    and packet[12:16] == socket.inet_aton(source.address)):
                headers.append((*struct.unpack_from("!H", packet, 22), packet[8], packet[1] >> 2))
    return set(headers)


def test_packets_keep_the_port_ttl_and_tos_of_the_devices(fleet):
    first, second = fleet.create_hosts(2, Layout(vxlan_options="dev eth0 ttl 10 tos 0x28"))
    stream = TcpStream(LinuxGuest(first), LinuxGuest(second))
    fleet.import_inventory()
    # The router has taken 1 from the TTL.
    assert read_outer_headers(second, first) == {(8472, 9, 10)}
    first.take_over()
    assert read_outer_headers(second, first) == {(8472, 9, 10)}
    first.hand_over()
    assert read_outer_headers(second, first) == {(8472, 9, 10)}
    second.take_over()
    fleet.roll_out("switched")
    headers = read_outer_headers(second, first)
    assert (6081, 9, 10) in headers and headers <= {(6081, 9, 10), (8472, 9, 10)}
    first.run_shell("ip link set vxlan100 type vxlan ttl 20")
    wait_until(
        lambda: {ttl for _, ttl, _ in read_outer_headers(second, first)} == {19},
        "the packets have the new TTL",
    )
    assert stream.finish_stream().is_clean


def test_restarted_daemon_uses_the_port_without_a_controller(fleet):
    first, second = fleet.create_hosts(2, Layout(vxlan_options="dev eth0"))
    client, server = LinuxGuest(first), LinuxGuest(second)
    fleet.apply_inventory()
    first.take_over()
    fleet.controller.kill()
    first.stop_daemon()
    first.start_daemon(waits=False)
    client.wait_for_ping(server.ipv4)


def test_hosts_that_disagree_on_the_port_are_named(fleet):
    first, second = fleet.create_hosts(2, Layout(vxlan_options="dev eth0"))
    second.create_network(100, Layout())
    for host in fleet.hosts:
        LinuxGuest(host).announce_address()
    fleet.inventory_path.write_text(first.run_adopt("import").stdout)
    refusal = second.run_adopt("import", "--merge", fleet.inventory_path, check=False)
    assert "8472 for host h1, and the VXLAN devices of host h2 have 4789" in refusal.stderr

    fleet.apply_inventory()
    first.take_over()
    refusal = second.take_over("--force", check=False)
    assert refusal.returncode == 3 and "dstport 4789, and the fleet uses 8472" in refusal.stderr
    second.start_agent()
    wait_until(
        lambda: "h2: not synchronized: VXLAN device vxlan100 has dstport 4789"
        in fleet.run_overlayctl("status").stdout,
        "status names h2",
    )
    refusal = fleet.run_overlayctl(
        "host", "add", "h3", "--address=192.0.2.3", "--vxlan-port=4789", check=False
    )
    assert "disagree: 4789 on h3; 8472 on h1, h2" in refusal.stderr
    edited = fleet.run_overlayctl("export").stdout.replace("8472", "4789")
    refusal = fleet.run_overlayctl("apply", "/dev/stdin", input_text=edited, check=False)
    assert "host 'h1': overlayd forwards there on UDP port 8472" in refusal.stderr


def test_frames_for_a_group_arrive_once_across_owner_changes(fleet):
    first, second = fleet.create_hosts(2, GROUP_LAYOUT, SwitchedUnderlay)
    sender, receivers = TapGuest(first), [TapGuest(second), TapGuest(second)]
    fleet.apply_inventory()
    first.start_agent()
    # The first host has to fragment the large frames.
    first.run_shell("ip route add 239.0.0.0/8 dev eth0 mtu lock 1000")
    streams = [
        FrameStream(sender, receiver, frame_size=size, destination_mac=BROADCAST_MAC)
        for receiver, size in zip(receivers, (128, 1400))
    ]
    for step in (second.take_over, second.hand_back, second.take_over):
        step()
        for stream in streams:
            stream.wait_for_progress()
    for stream in streams:
        report = stream.finish_stream()
        assert report.is_clean, report


def test_rules_apply_to_frames_for_a_group(fleet):
    first, second = fleet.create_hosts(2, GROUP_LAYOUT, SwitchedUnderlay)
    sender, allowed, denied = LinuxGuest(first), TapGuest(second), TapGuest(second)
    fleet.apply_inventory(
        'default = "deny"\nrules = [{ action = "allow", destination_tag = 7 }]',
        {allowed: "tags = [7]"},
    )
    second.take_over()
    streams = [
        FrameStream(sender, receiver, destination_mac=BROADCAST_MAC)
        for receiver in (denied, allowed)
    ]
    for _ in range(10):
        streams[1].wait_for_progress()
    assert streams[1].finish_stream().is_clean
    streams[0].finish_stream(timeout_s=0)
    assert streams[0].sent_count > 0 and streams[0].received_count == 0


def test_routed_bridge_and_ipv6_underlay_are_refused_by_name(fleet):
    first, second = fleet.create_hosts(2, Layout(has_static_peers=False))
    second.create_network(100, Layout(vxlan_options="dstport 4789 local fd00::2",
                                      has_static_peers=False))
    for host in fleet.hosts:
        TapGuest(host)
    fleet.apply_inventory()
    first.run_shell("ip address add 10.100.0.254/24 dev br100")
    for host, cause in ((first, "a routed bridge is not supported"), (second, "an IPv6 underlay")):
        refusal = host.take_over(check=False)
        assert refusal.returncode == 3 and cause in refusal.stderr
        assert host.get_owner() == "kernel"


def test_routing_daemon_needs_a_tunnel_port_that_does_not_learn(fleet):
    """FRR announces a sticky entry as an address that no other host may learn."""
    hosts = fleet.create_hosts(2, Layout(vxlan_options="dstport 4789 local {address} nolearning"))
    local, remote = map(TapGuest, hosts)
    fleet.apply_inventory()
    hosts[0].run_shell(f"bridge fdb add {remote.mac} dev vxlan100 self dynamic extern_learn "
                       f"dst {hosts[1].address}")
    refusal = hosts[0].take_over(check=False)
    assert refusal.returncode == 3 and "vxlan100 learning off" in refusal.stderr
    hosts[0].run_shell("bridge link set dev vxlan100 learning off")
    hosts[0].take_over()
    wait_until(lambda: f"{local.mac} master br100 static"
               in hosts[0].run_shell(f"bridge fdb show dev {local.port}"),
               "the guest has a static entry that is not sticky")
