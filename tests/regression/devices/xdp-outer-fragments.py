#!/usr/bin/env python3
"""An AF_XDP host must deliver tunnel packets that arrive as IP fragments.

vm2 is behind kernel VXLAN, which does not set DF by default. A router on the way to h1 has an MTU
of 1,500 and fragments the outer packets. The host's own UDP fragments must still reach its kernel.
--control uses the UDP uplink on h1.
"""

import select
import socket
import time

from devices_setup import DatagramStream, DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell


def create_unmanaged_host(fleet):
    run_shell("ip netns add h9; ip netns add h254; ip netns add vm2")
    fleet.underlay.create_uplink(254)
    run_shell(
        "ip link add eth1 up mtu 1600 type veth peer name eth0 mtu 1600 netns h9; "
        "ip link set eth0 mtu 1500; ip address add 198.51.100.254/24 dev eth1; "
        "sysctl -qw net.ipv4.ip_forward=1",
        "h254",
    )
    run_shell(
        "ip link set eth0 up; ip address add 198.51.100.9/24 dev eth0; "
        "ip route add default via 198.51.100.254; ip link add vxlan0 mtu 1500 type vxlan "
        "id 100 local 198.51.100.9 remote 192.0.2.1 dstport 4789; "
        "ethtool -K vxlan0 tx off; ip link set vxlan0 netns vm2",
        "h9",
    )
    run_shell(
        f"ip link set vxlan0 address {format_mac(2)} up; " "ip address add 10.0.0.2/24 dev vxlan0",
        "vm2",
    )


def is_host_datagram_delivered():
    receiver = open_socket("h1", socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("192.0.2.1", 9000))
    open_socket("h254", socket.AF_INET, socket.SOCK_DGRAM).sendto(bytes(4000), ("192.0.2.1", 9000))
    return bool(select.select([receiver], [], [], 5)[0])


def run_test(is_control):
    fleet = DeviceFleet(
        1,
        [
            format_vm(1, 1), format_vm(2, 9),
            '[[host]]\nname = "h9"\naddress = "198.51.100.9"\nmanaged = false\n',
        ],
    )
    run_shell("ip route add 198.51.100.0/24 via 192.0.2.254", "h1")
    if not is_control:
        fleet.get_host(1).configure_uplink(
            "af-xdp", uplink_lines='prefix_length = 24\ngateway = "192.0.2.254"'
        )
    fleet.start_hosts()
    create_unmanaged_host(fleet)
    fleet.attach_guest(1, 1)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1")
    stream = DatagramStream(2, 1, interval_s=0.01, size=1472)
    time.sleep(2)
    result = stream.finish_stream()
    result["lost"] += not is_host_datagram_delivered()
    drops = {
        name: value for name, value in fleet.get_host(1).get_counters().items() if "drop" in name
    }
    is_bug = result["lost"] != 0
    print(f"{'BUG' if is_bug else 'OK'}: {result}; h1's drop counters: {drops}")
    return int(is_bug)


run_isolated(run_test)
