#!/usr/bin/env python3
"""A VM must not reach another host's own stack through a gateway's TAP port below a bridge.

vm1 is the network's gateway on h1, behind a bridge without addresses. vm2 on h2 connects to a
service of h1 at the bridge's link-local address. --control makes vm1 an ordinary VM.
"""

import json
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, enter_namespace, format_mac, open_socket, run_isolated, run_shell

SERVICE_PORT = 2222


def run_test(is_control):
    fleet = DeviceFleet(
        2, [format_vm(1, 1, extra_lines="" if is_control else "is_gateway = true"), format_vm(2, 2)]
    )
    fleet.start_hosts()
    fleet.attach_guest(2, 2)
    run_shell("ip link set eth0 allmulticast on", "vm2")
    sniffer = open_socket("vm2", socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x86DD))
    run_shell("ip netns add vm1")
    run_shell(
        "ip link add bridge1 type bridge; ip link set tap1 master bridge1; "
        "ip link add guest1 up master bridge1 type veth peer name eth0 netns vm1; "
        "ip link set bridge1 up",
        "h1",
    )
    run_shell(
        f"ip link set eth0 address {format_mac(1)} up; " "ip address add 10.0.0.1/24 dev eth0",
        "vm1",
    )
    time.sleep(4)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1")
    bridge = json.loads(run_shell("ip -json address show bridge1", "h1"))[0]
    if not bridge["addr_info"]:
        print("OK: the bridge has no link-local address")
        return 0
    address = bridge["addr_info"][0]["local"]
    sniffer.setblocking(False)
    source_addresses = set()
    try:
        while True:
            source_addresses.add(socket.inet_ntop(socket.AF_INET6, sniffer.recv(2048)[22:38]))
    except BlockingIOError:
        print(f"vm2 has received frames from h1's address {address}: {address in source_addresses}")
    service = open_socket("h1", socket.AF_INET6, socket.SOCK_STREAM)
    service.bind(("::", SERVICE_PORT))
    service.listen()
    run_shell(f"ip neighbor replace {address} lladdr {bridge['address']} dev eth0", "vm2")
    client = open_socket("vm2", socket.AF_INET6, socket.SOCK_STREAM)
    client.settimeout(3)
    with enter_namespace("vm2"):
        interface_index = socket.if_nametoindex("eth0")
    try:
        client.connect((address, SERVICE_PORT, 0, interface_index))
    except OSError as error:
        print(f"OK: vm2 cannot connect to h1's stack: {error}")
        return 0
    client.send(b"from the tenant")
    print(f"BUG: a TCP service of h1 accepted vm2's connection and read "
          f"{service.accept()[0].recv(100)!r}")
    return 1


run_isolated(run_test)
