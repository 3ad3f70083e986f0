#!/usr/bin/env python3
"""A kernel VXLAN host's guest must reach a managed host's guest with every kind of TCP.

h1 runs kernel VXLAN, and h2 is managed and has a TAP port. The underlay consists of veth pairs.
vm1 opens a plain connection, one inside the guests' own VXLAN tunnel, as Kubernetes does, and one
with an IPv6 destination options header. With --control, h2 runs kernel VXLAN too.
"""

import socket

from harness import LinuxGuest, SetupError, format_mac, open_socket, run_scenario, run_shell
from ports_setup import PortFleet, format_vm, wait_for_ping

IPV6_DSTOPTS = 59
PADDING_OPTION_HEADER = bytes([0, 0, 1, 4, 0, 0, 0, 0])


def can_connect(address, has_options=False):
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    listener = open_socket("vm2", family, socket.SOCK_STREAM)
    listener.bind((address, 0))
    listener.listen()
    client = open_socket("vm1", family, socket.SOCK_STREAM)
    client.settimeout(5)
    if has_options:
        client.setsockopt(socket.IPPROTO_IPV6, IPV6_DSTOPTS, PADDING_OPTION_HEADER)
    with listener, client:
        return client.connect_ex(listener.getsockname()) == 0


def create_kernel_guest(host):
    LinuxGuest(host, mac=format_mac(host.index), has_addresses=False)
    run_shell(f"ip address add 10.0.0.{host.index}/24 dev eth0; "
              f"ip address add fd00::{host.index}/64 dev eth0 nodad", f"vm{host.index}")


def run_test(fleet, is_control):
    first, second = fleet.create_port_hosts(2)
    create_kernel_guest(first)
    if is_control:
        create_kernel_guest(second)
    else:
        fleet.declare_vms([format_vm(1, 1, port="adopted", interface="vnet1"),
                           format_vm(2, 2, port="tap")], unmanaged_hosts=[first])
        second.start_daemon()
        fleet.attach_namespace(2, second)
    for number in (1, 2):
        run_shell(f"ip link add tunnel up type vxlan id 7 dstport 8472 remote 10.0.0.{3 - number} "
                  f"dev eth0; ip address add 10.7.0.{number}/24 dev tunnel", f"vm{number}")
    wait_for_ping(1, 2)
    if not (can_connect("10.0.0.2") and can_connect("fd00::2")):
        raise SetupError("plain TCP does not work")
    results = {"in the guests' tunnel": can_connect("10.7.0.2"),
               "with an IPv6 extension header": can_connect("fd00::2", has_options=True)}
    errors = run_shell("nstat -az TcpInCsumErrors UdpInCsumErrors", "vm2").split()
    return (not all(results.values()),
            f"TCP connects: {results}; vm2 counts {errors[2]} TCP and {errors[5]} UDP "
            "checksum errors")


run_scenario(run_test, PortFleet)
