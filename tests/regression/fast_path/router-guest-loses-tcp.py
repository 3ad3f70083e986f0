#!/usr/bin/env python3
"""TCP through a router namespace on an adopted host must work as on kernel VXLAN.

The client, the router and the server are guests behind veth pairs on three hosts, whose uplinks are
veth pairs with their default offloads. The hosts of the client and the router are adopted. The
client makes 3 small requests. With --control, the router's host is not adopted. The script runs on
Debian's Linux 6.12 in QEMU, because Linux 7.3 does not show the bug.
"""

import socket
import threading

from fast_path_setup import run_scenario_on_debian, wait_for_fast_path
from harness import LinuxGuest, SetupError

REQUEST_COUNT, TIMEOUT_S = 3, 4


def serve_echo(listener):
    while True:
        connection = listener.accept()[0]
        threading.Thread(target=lambda peer=connection: peer.sendall(peer.recv(1000)),
                         daemon=True).start()


def count_answers(client, address):
    count = 0
    for _ in range(REQUEST_COUNT):
        try:
            with client.enter_namespace():
                connection = socket.create_connection(address, TIMEOUT_S)
            connection.sendall(b"request")
            count += connection.recv(1000) == b"request"
        except OSError as error:
            print(f"request failed: {error!r}")
    return count


def check_routing(fleet, is_control):
    hosts = fleet.create_hosts(3)
    client, router, server = (LinuxGuest(host, has_addresses=False) for host in hosts)
    router.run_shell("""sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0
        sysctl -qw net.ipv4.conf.eth0.send_redirects=0
        ip address add 10.1.0.1/24 dev eth0; ip address add 10.2.0.1/24 dev eth0""")
    for guest, subnet in ((client, "10.1.0"), (server, "10.2.0")):
        guest.run_shell(f"""ip address add {subnet}.2/24 dev eth0
            ip route add default via {subnet}.1""")
    with server.enter_namespace():
        listener = socket.create_server(("10.2.0.2", 80))
    threading.Thread(target=serve_echo, args=(listener,), daemon=True).start()
    fleet.apply_inventory()
    client.wait_for_ping("10.2.0.2")
    if count_answers(client, listener.getsockname()) != REQUEST_COUNT:
        raise SetupError("requests fail on kernel VXLAN")
    guests = [client] if is_control else [client, router]
    fleet.adopt_hosts(*(guest.host for guest in guests))
    wait_for_fast_path(*guests)
    client.wait_for_ping("10.2.0.2")
    answer_count = count_answers(client, listener.getsockname())
    drops = {guest.host.name: guest.host.get_drops() for guest in guests}
    return answer_count < REQUEST_COUNT, (
        f"{answer_count} of {REQUEST_COUNT} TCP requests through the router were answered within "
        f"{TIMEOUT_S} s; drop counters: {drops}")


run_scenario_on_debian(check_routing)
