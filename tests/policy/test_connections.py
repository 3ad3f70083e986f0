"""Stateful networks between Linux guests, on adopted and on `tap` ports."""

import contextlib
import select
import signal
import socket
import struct

import pytest
from harness import LinuxGuest, VirtioDriver, poll_until, wait_until
from harness.guest import parse_mac
from harness.namespace import Namespace

TCP_PORT, UDP_PORT = 5432, 5353
MACS, TAGS = ("52:54:00:00:00:01", "52:54:00:00:00:02"), (10, 20)
TIMEOUT_S = 30
ETH_P_ALL = 3
NETWORK_KEYS = f"""default = "deny"
stateful = true
[[network.rules]]
name = "tcp"
source_tag = 10
destination_tag = 20
protocol = "tcp"
ports = [{TCP_PORT}]
action = "allow"
[[network.rules]]
source_tag = 10
destination_tag = 20
protocol = "udp"
ports = [{UDP_PORT}]
action = "allow"
"""


def open_socket(guest, address, kind):
    with guest.enter_namespace():
        handle = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind)
    handle.settimeout(TIMEOUT_S)
    return handle


class Connection:
    """A TCP connection on which the client never sends first."""

    def __init__(self, client, server, address):
        with open_socket(server, address, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((address, TCP_PORT))
            listener.listen()
            self.client = open_socket(client, address, socket.SOCK_STREAM)
            self.client.connect((address, TCP_PORT))
            self.server = listener.accept()[0]

    def push_message(self):
        self.server.sendall(b"message")
        assert self.client.recv(100) == b"message"

    def get_retransmission_count(self):
        """Returns tcpi_total_retrans of the server."""
        info = self.server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
        return struct.unpack_from("I", info, 100)[0]


def get_counter(host, name):
    return host.get_status()["counters"].get(name, 0)


def get_table_errors(host):
    return [line for line in host.get_log_path("overlayd").open() if "cannot store" in line]


def create_guests(fleet):
    """Returns a client, a server on another host and a server on the client's bridge."""
    first, second = fleet.create_hosts(2)
    client, remote, local = LinuxGuest(first), LinuxGuest(second), LinuxGuest(first)
    tags = {client: "tags = [10]\n", remote: "tags = [20]\n", local: "tags = [20]\n"}
    fleet.apply_inventory(NETWORK_KEYS, tags)
    return client, remote, local


def open_connections(client, *servers):
    return [
        Connection(client, server, address)
        for server in servers
        for address in (server.ipv4, server.ipv6)
    ]


def forge_segment(server, client, destination_port):
    """Sends an ACK with a payload from the server's port."""
    header = struct.pack("!HHIIBBHHH", TCP_PORT, destination_port, 1, 1, 0x50, 0x10, 1000, 0, 0)
    with server.enter_namespace(), socket.socket(type=socket.SOCK_RAW, proto=6) as handle:
        handle.sendto(header + b"forged", (client.ipv4, 0))


def wait_for_enforcement(server, client):
    """Waits until the client's host has stopped learning, and so denies a forged segment."""
    drop_count = get_counter(client.host, "drop_policy")

    def is_denied():
        forge_segment(server, client, 9)
        return get_counter(client.host, "drop_policy") > drop_count

    wait_until(is_denied, f"{client.host.name} denies an unknown reply")


def read_segments(handle, destination_port):
    segments = []
    with contextlib.suppress(BlockingIOError):
        while packet := handle.recv(2000, socket.MSG_DONTWAIT):
            if struct.unpack_from("!H", packet, 22) == (destination_port,):
                segments.append(packet)
    return segments


def check_restarts(host, connections):
    """No segment may be denied, since a probe would hide that from the application."""

    def crash_daemon():
        host.stop_daemon(signal.SIGKILL)
        host.start_daemon()

    for restart in (crash_daemon, host.hand_over):
        restart()
        drop_count = get_counter(host, "drop_policy")
        for connection in connections:
            connection.push_message()
        assert get_counter(host, "drop_policy") == drop_count
    assert get_table_errors(host) == []


def test_idle_connections_resume_after_a_take_over_and_outlast_restarts(fleet):
    client, remote, local = create_guests(fleet)
    connections = open_connections(client, remote, local)
    fleet.adopt_hosts()
    wait_for_enforcement(remote, client)
    for connection in connections:
        connection.server.sendall(b"first")
    for connection in connections:
        assert connection.client.recv(100) == b"first"
        assert connection.get_retransmission_count() > 0
    check_restarts(client.host, connections)

    with client.enter_namespace():
        capture = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP)
    segments = []
    for port, server in enumerate((remote, local), 1000):
        forge_segment(server, client, port)
        wait_until(lambda: segments.extend(read_segments(capture, port)) or segments, "a probe")
        assert [len(segment) for segment in segments] == [40]
        segments.clear()

    fleet.run_overlayctl("rule", "remove", "vni-100", "tcp", "--wait")
    drop_count = get_counter(client.host, "drop_policy")
    for connection in connections:
        connection.server.sendall(b"late")
    wait_until(
        lambda: get_counter(client.host, "drop_policy") >= drop_count + 2 * len(connections),
        "the servers' segments are denied twice",
    )
    for connection in connections:
        connection.client.setblocking(False)
        with pytest.raises(BlockingIOError):
            connection.client.recv(100)


def check_vlan_tags(client, server):
    """Linux takes the outer tag out of a frame before the classifier sees it."""
    with server.enter_namespace():
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        capture.bind(("eth0", ETH_P_ALL))
    capture.settimeout(TIMEOUT_S)
    with client.enter_namespace(), socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind(("eth0", 0))
        for tag_count, port in ((1, 9), (2, 9), (3, UDP_PORT), (1, UDP_PORT), (2, UDP_PORT)):
            packet = struct.pack("!BBHIBBH8x", 0x45, 0, 36, 0, 64, socket.IPPROTO_UDP, 0)
            packet += struct.pack("!HHHH", 1000, port, 16, 0) + b"tagged"
            header = parse_mac(server.mac) + parse_mac(client.mac) + b"\x81\0\0\5" * tag_count
            sender.send(header + b"\x08\0" + packet + bytes([tag_count, port == UDP_PORT]))
    received = set()
    with capture:
        while not received >= {b"\1\1", b"\2\1"}:
            if (frame := capture.recv(9000))[-8:-2] == b"tagged":
                received.add(frame[-2:])
    assert received == {b"\1\1", b"\2\1"}


def test_vlan_tags_fragments_errors_and_denied_floods(fleet):
    client, remote, local = create_guests(fleet)
    fleet.adopt_hosts()
    for server in (remote, local):
        check_vlan_tags(client, server)
        for address in (server.ipv4, server.ipv6):
            requester = open_socket(client, address, socket.SOCK_DGRAM)
            requester.connect((address, UDP_PORT))
            with open_socket(server, address, socket.SOCK_DGRAM) as responder:
                responder.bind((address, UDP_PORT))
                for size in (10, 5000):
                    requester.send(b"a" * size)
                    request, origin = responder.recvfrom(9000)
                    responder.sendto(request, origin)
                    assert requester.recv(9000) == b"a" * size
            requester.send(b"a")
            with pytest.raises(ConnectionRefusedError):
                requester.recv(100)

    # A reachable neighbor keeps ARP out of the counts.
    for guest, other in ((client, remote), (remote, client)):
        guest.run_shell(f"ip neighbor replace {other.ipv4} lladdr {other.mac} dev eth0")
    for guest in (client, remote, local):
        guest.run_shell("sysctl -qw net.ipv6.conf.eth0.disable_ipv6=1")
    responder = open_socket(remote, remote.ipv4, socket.SOCK_DGRAM)
    responder.bind((remote.ipv4, UDP_PORT))
    requester = open_socket(client, remote.ipv4, socket.SOCK_DGRAM)

    def count_slow_frames(round_count):
        before = remote.host.get_status()["counters"]
        for _ in range(round_count):
            for port in (*range(1, 21), UDP_PORT):
                requester.sendto(b"a", (remote.ipv4, port))
            assert responder.recv(100) == b"a"

        def get_change(name):
            return get_counter(remote.host, name) - before.get(name, 0)

        wait_until(lambda: get_change("drop_policy") == 20 * round_count, "all are counted")
        return round_count - get_change("kernel_delivered")

    wait_until(lambda: count_slow_frames(1) <= 0, "the flow is on the fast path")
    assert count_slow_frames(200) <= 0


def start_hosts_with_own_ports(fleet, port_keys):
    """Returns the client's host and the server's, which are not adopted."""
    hosts = fleet.create_hosts(2)
    inventory = f'[[network]]\nname = "shop"\nvni = 100\n{NETWORK_KEYS}'
    for host, mac, tag in zip(hosts, MACS, TAGS):
        inventory += (
            f'[[host]]\nname = "{host.name}"\naddress = "{host.address}"\n'
            f'[[vm]]\nname = "vm{tag}"\nnetwork = "shop"\nhost = "{host.name}"\nmac = "{mac}"\n'
            f"tags = [{tag}]\n{port_keys.format(tag=tag)}\n"
        )
    fleet.inventory_path.write_text(inventory)
    fleet.run_overlayctl("apply", fleet.inventory_path)
    for host in hosts:
        host.config_path.write_text(host.config_path.read_text().replace("vxlan_receive_port", "#"))
        host.start_daemon()
    return hosts


def build_udp_frame(source_index, source_port, destination_port, payload):
    """The index is 0 for the client and 1 for the server."""
    macs = parse_mac(MACS[1 - source_index]) + parse_mac(MACS[source_index])
    header = struct.pack("!HBBHIBBH", 0x0800, 0x45, 0, 68, 0, 64, socket.IPPROTO_UDP, 0)
    addresses = struct.pack("!II", 1 + source_index, 2 - source_index)
    udp_header = struct.pack("!HHHH", source_port, destination_port, 48, 0)
    return macs + header + addresses + udp_header + payload.encode().ljust(40)


def test_flows_of_vhost_user_ports_outlast_a_switch_and_restarts(fleet):
    """Unlike a TCP connection, a UDP flow whose entry is lost stays denied."""
    hosts = start_hosts_with_own_ports(fleet, 'port = "vhost-user"')
    client, server = drivers = [VirtioDriver(ring_size=4096) for _ in hosts]
    client_ports = range(40000, 40100)

    def check_delivery(sender, receiver, allowed_frames, denied_frame):
        received = set()

        def send_frames():
            for frame in (denied_frame, *allowed_frames):
                sender.send_frame(frame)
            return poll_until(
                lambda: received.update(receiver.receive_frames()) or received >= allowed_frames, 2
            )

        wait_until(send_frames, "the allowed frames arrive")
        assert denied_frame not in received

    def check_replies(step):
        drop_count = get_counter(hosts[0], "drop_policy")
        check_delivery(
            server,
            client,
            {build_udp_frame(1, UDP_PORT, port, step) for port in client_ports},
            build_udp_frame(1, UDP_PORT, client_ports.stop, step),
        )
        assert get_counter(hosts[0], "drop_policy") > drop_count, step

    def connect_guests():
        for driver, host, tag in zip(drivers, hosts, TAGS):
            path = host.runtime_directory / f"ports/vm{tag}.sock"
            wait_until(lambda: driver.try_connect_backend(path), f"vm{tag} connects")

    def crash_daemons():
        for host in hosts:
            host.stop_daemon(signal.SIGKILL)
            host.start_daemon()
        assert not any(driver.is_connected() for driver in drivers)
        connect_guests()

    connect_guests()
    requests = {build_udp_frame(0, port, UDP_PORT, "request") for port in client_ports}
    check_delivery(client, server, requests, build_udp_frame(0, client_ports.stop, 9, "request"))
    steps = {
        "start": lambda: None,
        "switch": lambda: fleet.run_overlayctl("stage", "switched", "--all", "--wait"),
        "handover": lambda: [host.hand_over() for host in hosts],
        "crash": crash_daemons,
        "rollback": lambda: fleet.run_overlayctl("rollback", "legacy", "--wait"),
    }
    for name, run_step in steps.items():
        run_step()
        check_replies(name)
    assert get_table_errors(hosts[0]) == []


def test_connections_of_tap_ports_outlast_restarts(fleet):
    hosts = start_hosts_with_own_ports(fleet, 'port = "tap"\ninterface = "tap{tag}"')
    guests = []
    for host, mac, tag in zip(hosts, MACS, TAGS):
        guest = Namespace(fleet, f"vm{tag}")
        guest.host, guest.ipv4, guest.ipv6 = host, f"10.0.0.{tag}", f"fd00::{tag}"
        host.run_shell(f"ip link set tap{tag} netns {guest.name}")
        guest.run_shell(
            f"ip link set tap{tag} address {mac} up; ip address add {guest.ipv4}/24 dev tap{tag}; "
            f"ip address add {guest.ipv6}/64 dev tap{tag} nodad"
        )
        guests.append(guest)
    client, server = guests
    connections = open_connections(client, server)
    wait_for_enforcement(server, client)
    check_restarts(client.host, connections)

    directory = client.host.runtime_directory / "connections-v1"
    assert [path.name.split("-")[:2] for path in directory.iterdir()] == [
        ["100", parse_mac(MACS[0]).hex()]
    ]


def open_udp_flow(client, server):
    requester = open_socket(client, server.ipv4, socket.SOCK_DGRAM)
    responder = open_socket(server, server.ipv4, socket.SOCK_DGRAM)
    responder.bind((server.ipv4, UDP_PORT))
    requester.connect((server.ipv4, UDP_PORT))
    return requester, responder


def test_end_of_an_audit_keeps_an_older_flow_whose_reply_came_first(fleet):
    client, server, _ = create_guests(fleet)
    requester, responder = open_udp_flow(client, server)

    def send_request():
        requester.send(b"request")
        return responder.recvfrom(100)[1]

    origin = send_request()
    fleet.adopt_hosts()
    wait_for_enforcement(server, client)
    fleet.run_overlayctl("network", "set", "vni-100", "--audit=true", "--wait")
    responder.sendto(b"reply", origin)
    requester.recv(100)
    send_request()
    fleet.run_overlayctl("network", "set", "vni-100", "--audit=false", "--wait")
    responder.sendto(b"reply", send_request())
    assert select.select([requester], [], [], 3)[0] == [requester]


@pytest.mark.xfail(
    reason="journal/bugs/older-udp-flow-is-denied.md", strict=True, raises=AssertionError
)
def test_reply_of_a_udp_flow_that_is_older_than_the_tracking(fleet):
    client, server, _ = create_guests(fleet)
    requester, responder = open_udp_flow(client, server)
    requester.send(b"request")
    origin = responder.recvfrom(100)[1]
    fleet.adopt_hosts()
    responder.sendto(b"reply", origin)
    assert select.select([requester], [], [], 1)[0] == [requester]


@pytest.mark.xfail(
    reason="journal/bugs/early-fragment-is-denied.md", strict=True, raises=AssertionError
)
def test_fragment_that_overtakes_the_first(fleet):
    client, server, _ = create_guests(fleet)
    requester, responder = open_udp_flow(client, server)
    fleet.adopt_hosts()
    requester.send(b"request")
    responder.recv(100)
    datagram = struct.pack("!HHHH", 1000, UDP_PORT, 32, 0) + bytes(24)
    addresses = socket.inet_aton(client.ipv4) + socket.inet_aton(server.ipv4)
    with client.enter_namespace():
        sender = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW)

    def send_fragment(fragment_field, payload):
        header = struct.pack("!BBHHHBBH", 0x45, 0, 36, 7, fragment_field, 64, socket.IPPROTO_UDP, 0)
        sender.sendto(header + addresses + payload, (server.ipv4, 0))

    drop_count = get_counter(server.host, "drop_policy")
    send_fragment(2, datagram[16:])
    # Otherwise the first fragment can be judged first. A fix would hold this one, and count none.
    poll_until(lambda: get_counter(server.host, "drop_policy") > drop_count, 1)
    send_fragment(0x2000, datagram[:16])
    assert select.select([responder], [], [], 1)[0] == [responder]


@pytest.mark.xfail(
    reason="journal/bugs/older-udp-flow-is-denied.md", strict=True, raises=AssertionError
)
def test_udp_flow_survives_a_move_from_an_unmanaged_host(fleet):
    client, server, _ = create_guests(fleet)
    fleet.adopt_hosts(server.host)
    requester, responder = open_udp_flow(client, server)
    requester.send(b"request")
    origin = responder.recvfrom(100)[1]
    client.migrate_guest(server.host, lambda: fleet.run_overlayctl(
        "vm", "move", client.name, server.host.name))
    responder.sendto(b"reply", origin)
    assert select.select([requester], [], [], 2)[0] == [requester]


@pytest.mark.xfail(
    reason="journal/bugs/new-gateway-address-needs-controller.md", strict=True,
    raises=AssertionError
)
def test_new_address_of_an_unmanaged_gateway_without_a_controller(fleet):
    gateway, server = (LinuxGuest(host) for host in fleet.create_hosts(2))
    fleet.apply_inventory(NETWORK_KEYS, {gateway: "tags = [10]\nis_gateway = true\n",
                                         server: "tags = [20]\n"})
    fleet.adopt_hosts(server.host)
    requester, responder = open_udp_flow(gateway, server)

    def send_request(source_mac):
        gateway.run_shell(f"ip link set eth0 address {source_mac}; ip neighbor replace "
                          f"{server.ipv4} lladdr {server.mac} dev eth0")
        requester.send(b"request")

    send_request("02:aa:00:00:00:01")
    responder.recv(100)
    fleet.kill_controllers()
    send_request("02:aa:00:00:00:02")
    assert select.select([responder], [], [], 2)[0] == [responder]
