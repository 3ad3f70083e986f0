#!/usr/bin/env python3
"""After a hand-back, a managed peer drops the flows that the kernel sends from the lanes' source
ports, whether they are from the VM's primary or further address.

h1 has `ip_local_port_range = 1024 65535`, so about 1 of 500 flows has such a port. With --control,
h1 is never adopted.
"""

import os
import socket
import struct
import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import SetupError, parse_mac, run_scenario, wait_for_delivery

FURTHER_MAC = "00:00:5e:00:01:01"
SOURCE_PORTS = range(10000, 20000)
BATCH_SIZE = 100
# Longer than the 5.1 s for which a receiver infers the VM of a further address.
INFERENCE_DURATION_S = 6


def count_lost_flows(sender, receiver, source_mac):
    """Sends one UDP datagram from `source_mac` for each of SOURCE_PORTS."""
    header = (
        parse_mac(receiver.mac)
        + parse_mac(source_mac)
        + b"\x08\x00"
        + struct.pack("!BBHHHBBH", 0x45, 0, 46, 0, 0, 64, socket.IPPROTO_UDP, 0x66BD)
        + socket.inet_aton("10.0.0.1")
        + socket.inet_aton("10.0.0.2")
    )
    frames = []
    for port in SOURCE_PORTS:
        os.write(sender.descriptor, header + struct.pack("!4H18x", port, 9, 26, 0))
        if port % BATCH_SIZE == 0:
            time.sleep(0.01)
            frames += receiver.read_frames()
    time.sleep(0.5)
    frames += receiver.read_frames()
    return len(SOURCE_PORTS) - len({frame for frame in frames if frame.startswith(header)})


def check_lane_ports(fleet, is_control):
    first, second = fleet.create_hosts(2)
    first.run_shell("sysctl -w net.ipv4.ip_local_port_range='1024 65535'")
    for host in fleet.hosts:
        host.create_bridge(100)
    router = TapGuest(first, 100, "52:54:00:00:00:01", "vnet1")
    client = TapGuest(second, 100, "52:54:00:00:00:02", "vnet2")
    fleet.apply_entries(
        format_network(100),
        format_vm("router", router, f'extra_macs = ["{FURTHER_MAC}"]'),
        format_vm("client", client),
    )
    fleet.adopt_hosts(second)
    wait_for_delivery(router, client)
    if lost_count := count_lost_flows(router, client, FURTHER_MAC):
        raise SetupError(f"{lost_count} flows were lost before h1 was adopted")
    if not is_control:
        fleet.adopt_hosts(first)
        wait_for_delivery(router, client)
        first.run_adopt("hand-back")
    time.sleep(INFERENCE_DURATION_S)
    lost_counts = [count_lost_flows(router, client, mac) for mac in (router.mac, FURTHER_MAC)]
    drops = {
        name: count
        for name, count in second.get_status()["counters"].items()
        if name.startswith("drop_") and count
    }
    return any(lost_counts), (
        f"{lost_counts} of {len(SOURCE_PORTS)} flows from the primary and further address lost; "
        f"h2 counts {drops}"
    )


run_scenario(check_lane_ports, AdoptionFleet)
