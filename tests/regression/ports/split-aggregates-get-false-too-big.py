#!/usr/bin/env python3
"""Ordinary TCP without any fault must get no too-big event.

h1 is adopted. h2 is managed, has a veth uplink, and has `segmentation_offload = false`, as the
README advises for such a link. vm1 on h1 sends vm2 a TCP stream, whose frames all fit and arrive.
With --control, h2 has the default setting.
"""

import json
import os
import socket
import threading
import time

from harness import LinuxGuest, SetupError, format_mac, open_socket, run_scenario, run_shell
from ports_setup import PortFleet, format_vm, wait_for_ping

BLOCK_SIZE, BLOCK_COUNT = 10_000, 2000


def run_test(fleet, is_control):
    first, second = fleet.create_port_hosts(2)
    first.write_config(uplink_keys="vxlan_receive_port = 14789")
    second.write_config(uplink_keys="" if is_control else "segmentation_offload = false")
    fleet.underlay.set_receive_cpu("h*-eth0", min(os.sched_getaffinity(0)))
    LinuxGuest(first, mac=format_mac(1), has_addresses=False)
    run_shell("ip address add 10.0.0.1/24 dev eth0", "vm1")
    fleet.declare_vms([format_vm(1, 1, port="adopted", interface="vnet1"),
                       format_vm(2, 2, port="tap")], unmanaged_hosts=[first])
    second.start_daemon()
    first.take_over()
    fleet.attach_namespace(2, second)
    wait_for_ping(1, 2)
    subscriber = socket.socket(socket.AF_UNIX)
    subscriber.connect(str(first.runtime_directory / "events.sock"))
    events = []
    threading.Thread(target=lambda: events.extend(map(json.loads, subscriber.makefile())),
                     daemon=True).start()

    listener = open_socket("vm2", socket.AF_INET, socket.SOCK_STREAM)
    listener.bind(("", 80))
    listener.listen()
    client = open_socket("vm1", socket.AF_INET, socket.SOCK_STREAM)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.connect(("10.0.0.2", 80))
    server = listener.accept()[0]
    for _ in range(BLOCK_COUNT):
        client.sendall(bytes(BLOCK_SIZE))
        if len(server.recv(BLOCK_SIZE, socket.MSG_WAITALL)) != BLOCK_SIZE:
            raise SetupError("the TCP connection has ended")
        time.sleep(0.002)
    time.sleep(3)
    signals = [event for event in events if event["type"] == "too_big"]
    if signals:
        print({key: value for key, value in signals[0].items() if key != "headers"})
    words = run_shell("nstat -az IcmpInDestUnreachs TcpRetransSegs", "vm1").split()
    counters = first.get_counters()
    return (bool(signals) or words[2] != "0",
            f"{len(signals)} too-big events and {words[2]} ICMP errors for "
            f"{counters['sent_vxlan']} "
            f"frames, of which {counters.get('kernel_sent', 0)} took the fast path; vm1 has "
            f"retransmitted {words[5]} segments")


run_scenario(run_test, PortFleet)
