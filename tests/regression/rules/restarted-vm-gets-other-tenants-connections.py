#!/usr/bin/env python3
"""A VM that is stopped and later started on another host gets another tenant's connection table.

Two tenants use the same subnet. Tenant A's client stops on h1, and after 14 s tenant B's client
starts there and opens UDP flows. Tenant A's client then starts on h2, which fetches its connections
from h1. It has sent nothing, but tenant A's server now reaches its ports against the rules. With
--control, tenant B's client starts before tenant A's stops.
"""

import time
import uuid

from harness import Fleet, LinuxGuest, SetupError, run_scenario, wait_until
from rules_setup import (DB_TAG, LEARNING_DURATION_S, WEB_TAG, UdpFlow, create_reporting_hosts,
                         find_vm, pin_neighbors)

VNI_A, VNI_B = 100, 200
CLIENT_ADDRESS, SERVER_ADDRESS = "10.0.0.1", "10.0.0.2"
CLIENT_PORTS = range(40000, 40020)
# The old host keeps a table for 10 s.
STOPPED_DURATION_S = 14


def start_guest(host, vni, number, address, tag):
    """Starts the libvirt domain `number`, which has the same UUID and MAC address on every host."""
    mac, port = f"52:54:00:00:01:{number:02x}", f"vnet{number}"
    path = host.directory / "libvirt" / f"domain{number}.xml"
    path.with_suffix(".new").write_text(
        f"<domstatus><job type='none' async='none'/><domain type='kvm'><name>{path.stem}</name>"
        f"<uuid>{uuid.UUID(int=number)}</uuid>"
        f"<metadata><o:tags xmlns:o='urn:overlay'>{tag}</o:tags></metadata><devices>"
        f"<interface type='bridge'><mac address='{mac}'/><target dev='{port}'/>"
        "</interface></devices></domain></domstatus>")
    path.with_suffix(".new").rename(path)
    guest = LinuxGuest(host, vni, has_addresses=False, mac=mac, port=port)
    guest.ipv4, guest.ipv6, guest.domain_path = address, f"fd00::{address[-1]}", path
    guest.run_shell(f"ip address add {address}/24 dev eth0")
    wait_until(lambda: find_vm(host.fleet, guest).get("tags") == [tag], "the VM has its tag")
    return guest


def stop_guest(guest):
    guest.delete_guest()
    guest.domain_path.unlink()
    wait_until(lambda: not find_vm(guest.fleet, guest), "the VM has left the inventory")


def run_test(fleet, is_control):
    h1, h2, h3 = create_reporting_hosts(fleet, 3)
    for vni in (VNI_A, VNI_B):
        fleet.run_overlayctl("network", "add", f"vni-{vni}", f"--vni={vni}")
        fleet.run_overlayctl("network", "set", f"vni-{vni}", "--libvirt-tags=true",
                             "--stateful=true", "--default=deny",
                             f"--rule=allow:{WEB_TAG}:{DB_TAG}:udp:5000-5100")
        for host in fleet.hosts:
            host.create_network(vni)
    server_a = start_guest(h3, VNI_A, 1, SERVER_ADDRESS, DB_TAG)
    server_b = start_guest(h3, VNI_B, 2, SERVER_ADDRESS, DB_TAG)
    client_a = start_guest(h1, VNI_A, 3, CLIENT_ADDRESS, WEB_TAG)
    UdpFlow(client_a, server_a, 5100).open_flow()

    if is_control:
        client_b = start_guest(h1, VNI_B, 4, CLIENT_ADDRESS, WEB_TAG)
    stop_guest(client_a)
    time.sleep(STOPPED_DURATION_S)
    if not is_control:
        client_b = start_guest(h1, VNI_B, 4, CLIENT_ADDRESS, WEB_TAG)
    for index, port in enumerate(CLIENT_PORTS):
        flow = UdpFlow(client_b, server_b, 5000 + index, port)
        wait_until(lambda: flow.count_requests(timeout_s=0.05), "a request of tenant B arrives")

    client_a = start_guest(h2, VNI_A, 3, CLIENT_ADDRESS, WEB_TAG)
    pin_neighbors(client_a, server_a)
    UdpFlow(client_a, server_a, 5099).open_flow()
    time.sleep(LEARNING_DURATION_S)
    if UdpFlow(client_a, server_a, 5098, 39999).count_replies():
        raise SetupError("the rules do not deny a datagram on a port that no tenant has used")
    passed_count = sum(UdpFlow(client_a, server_a, 5000 + index, port).count_replies(timeout_s=0.1)
                       for index, port in enumerate(CLIENT_PORTS))
    return (
        passed_count > 0,
        f"tenant A's client received {passed_count} of {len(CLIENT_PORTS)} denied datagrams, on "
        "the flows that tenant B's client has opened",
    )


run_scenario(run_test, Fleet, 115)
