#!/usr/bin/env python3
"""Receive queues that `ethtool -L` adds under an AF_XDP uplink must not lose frames.

h1 starts with one queue, as docs/datapath.md advises. It is then raised to four, as before an
increase of `workers`. vm2, behind an unmanaged host, and vm3, behind a managed one, send 32 flows
each to vm1. --control sets the four queues before overlayd starts.
"""

import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

FLOW_COUNT = 32
ROUND_COUNT = 30


def set_queue_count(queue_count):
    # A veth device receives on the queue on which its peer sends.
    run_shell(f"ethtool -L eth0 rx {queue_count} tx {queue_count}", "h1")
    run_shell(f"ethtool -L uplink1 rx {queue_count} tx {queue_count}")


def create_unmanaged_host(fleet):
    run_shell("ip netns add h9; ip netns add vm2")
    fleet.underlay.create_uplink(9)
    run_shell(
        "ip link add vxlan0 type vxlan id 100 local 192.0.2.9 remote 192.0.2.1 "
        "dstport 4789 dev eth0; ethtool -K vxlan0 tx off; "
        "ip link set vxlan0 netns vm2",
        "h9",
    )
    run_shell(
        f"ip link set vxlan0 address {format_mac(2)} up; " "ip address add 10.0.0.2/24 dev vxlan0",
        "vm2",
    )


def count_lost_datagrams(receiver):
    senders = [open_socket(f"vm{number}", socket.AF_INET, socket.SOCK_DGRAM)
               for number in (2, 3) for _ in range(FLOW_COUNT)]
    for _ in range(ROUND_COUNT):
        for sender in senders:
            sender.sendto(b"x" * 100, ("10.0.0.1", 9000))
        time.sleep(0.1)
    time.sleep(4)
    lost_counts = {"10.0.0.2": FLOW_COUNT * ROUND_COUNT, "10.0.0.3": FLOW_COUNT * ROUND_COUNT}
    try:
        while True:
            lost_counts[receiver.recvfrom(2048, socket.MSG_DONTWAIT)[1][0]] -= 1
    except BlockingIOError:
        return lost_counts


def run_test(is_control):
    fleet = DeviceFleet(
        3,
        [
            format_vm(1, 1), format_vm(2, 9), format_vm(3, 3),
            '[[host]]\nname = "h9"\naddress = "192.0.2.9"\nmanaged = false\n',
        ],
    )
    run_shell("ip link delete uplink1")
    fleet.underlay.create_uplink(1, "numrxqueues 4 numtxqueues 4")
    set_queue_count(4 if is_control else 1)
    fleet.get_host(1).configure_uplink("af-xdp")
    fleet.start_hosts()
    create_unmanaged_host(fleet)
    fleet.attach_guest(1, 1)
    fleet.attach_guest(3, 3)
    if count_ping_replies(2, 1) == 0 or count_ping_replies(3, 1) == 0:
        raise SetupError("vm2 or vm3 does not reach vm1")
    receiver = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("", 9000))
    set_queue_count(4)
    time.sleep(3)
    lost_counts = count_lost_datagrams(receiver)
    status = fleet.get_host(1).get_status()
    errors = {name: value for name, value in status.items() if "error" in name and value}
    drops = {
        name: value for name, value in fleet.get_host(1).get_counters().items() if "drop" in name
    }
    is_bug = any(lost_counts.values()) or bool(errors)
    print(f"{'BUG' if is_bug else 'OK'}: lost of {FLOW_COUNT * ROUND_COUNT} per source: "
          f"{lost_counts}; h1's errors: {errors}; its drop counters: {drops}")
    return int(is_bug)


run_isolated(run_test)
