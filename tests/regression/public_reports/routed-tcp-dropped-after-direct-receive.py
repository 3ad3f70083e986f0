#!/usr/bin/env python3
"""A router in a network namespace, as Neutron's, connects two networks on an adopted host. A client
on another adopted host exchanges small TCP messages through it with a server on a kernel VXLAN
host. The client finishes its checksums itself, as a NIC does before the wire.

--adopt-server also adopts the server's host, and --geneve then switches the fleet.
--control leaves the router's host on kernel VXLAN.
"""

import socket
import statistics
import sys
import time

from harness import Fleet, LinuxGuest, run_scenario
from report_setup import require_condition, set_stage

EXCHANGE_COUNT = 8
TIMEOUT_S = 10
# TCP's shortest retransmission timeout is 0.2 s, and Overlay's 0.11 s.
MAX_MEDIAN_S = 0.1


def create_router(host):
    """Returns the guests of both ports. The first has the namespace."""
    router, outer_port = LinuxGuest(host, 100), LinuxGuest(host, 200, has_addresses=False)
    outer_port.run_shell(f"ip link set nic1 netns {router.name} name eth1; ip link delete eth0")
    router.run_shell(f"ip address add {outer_port.ipv4}/24 dev eth1; ip link set eth1 up; "
                     "sysctl -qw net.ipv4.ip_forward=1")
    return router, outer_port


def measure_round_trips(client, server):
    """Returns each request's round trip in seconds. From a timeout on, that is TIMEOUT_S."""
    with server.enter_namespace():
        listener = socket.create_server((server.ipv4, 0))
    listener.settimeout(TIMEOUT_S)
    round_trips_s = []
    try:
        with client.enter_namespace():
            client_socket = socket.create_connection(listener.getsockname(), TIMEOUT_S)
        server_socket = listener.accept()[0]
        server_socket.settimeout(TIMEOUT_S)
        for _ in range(EXCHANGE_COUNT):
            start_time = time.monotonic()
            client_socket.sendall(b"request")
            server_socket.sendall(server_socket.recv(100))
            client_socket.recv(100)
            round_trips_s.append(round(time.monotonic() - start_time, 3))
            time.sleep(0.02)
    except TimeoutError:
        pass
    return round_trips_s + [TIMEOUT_S] * (EXCHANGE_COUNT - len(round_trips_s))


def run_trial(fleet, is_control):
    client_host, router_host, server_host = fleet.create_hosts(3)
    client, server = LinuxGuest(client_host, 100), LinuxGuest(server_host, 200)
    router, outer_port = create_router(router_host)
    client.run_shell(f"ip route add default via {router.ipv4}; ethtool -K eth0 tx off")
    server.run_shell(f"ip route add default via {outer_port.ipv4}")
    client.wait_for_ping(server.ipv4)
    require_condition(statistics.median(measure_round_trips(client, server)) < MAX_MEDIAN_S,
                      "TCP through the router is slow under kernel VXLAN")
    fleet.apply_inventory()
    fleet.adopt_hosts(client_host, *([] if is_control else [router_host]),
                      *([server_host] if "--adopt-server" in sys.argv else []))
    if "--geneve" in sys.argv:
        set_stage(fleet, "switched")
    client.run_command("ping", "-qc10", "-i0.05", server.ipv4)
    round_trips_s = measure_round_trips(client, server)
    retransmission_count = client.run_shell("nstat -az TcpRetransSegs").split()[-2]
    drops = {} if is_control else router_host.get_drops()
    return statistics.median(round_trips_s) > MAX_MEDIAN_S, (
        f"the TCP round trips through the router took {round_trips_s} s, and the client sent "
        f"{retransmission_count} segments again; drop counters of the router's host: {drops}")


run_scenario(run_trial, Fleet, timeout_s=110)
