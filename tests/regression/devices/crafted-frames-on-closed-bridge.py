#!/usr/bin/env python3
"""IS4: no destination, VLAN tag or socket priority takes a guest's frame through a closed bridge.

br0 has a LAN port and no address. One guest joins while overlayd runs, and one while it is down.
LLDP must still reach the host, and so must the LAN's UDP. With --control, overlayd keeps running.
"""

import contextlib
import signal
import socket
import struct
import time

from devices_setup import DeviceFleet, format_vm
from harness import open_socket, run_isolated, run_shell, wait_until

BRIDGE_MAC = "029900000001"
SOURCE_MAC = "020000000001"
LAN_PRIORITY = 0x4F560000
ETHER_TYPE_LLDP = 0x88CC
DESTINATIONS = [BRIDGE_MAC, "ffffffffffff", *(f"0180c20000{index:02x}" for index in range(17))]
ARP_REQUEST = f"0806 0001 0800 0604 0001 {SOURCE_MAC} 0a000001 000000000000 c0000201"
VLAN_TAGS = ["", "81000000", "8100000081000000", "88a8000088a8000081000000"]


def make_udp_frame(destination, tags, label):
    udp = struct.pack("!HHHH", 9000, 9000, 8 + len(label), 0) + label.encode()
    header = struct.pack("!BBHIBBH4B4B", 0x45, 0, 20 + len(udp), 0, 64, 17, 0,
                         10, 0, 0, 1, 192, 0, 2, 1)
    checksum = struct.pack("!H", -sum(struct.unpack("!10H", header)) % 0xFFFF)
    return (bytes.fromhex(destination + SOURCE_MAC + tags + "0800") + header[:10] + checksum
            + header[12:] + udp)


def open_sender(namespace):
    sender = open_socket(namespace, socket.AF_PACKET, socket.SOCK_RAW, 0)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, LAN_PRIORITY)
    sender.bind(("eth0", 0))
    return sender


def add_guest(name):
    run_shell(f"ip netns add {name}")
    run_shell(f"ip link add {name} up master br0 type veth peer name eth0 netns {name}", "h1")
    run_shell("ip link set eth0 up", name)
    wait_until(lambda: "forwarding" in run_shell(f"bridge link show dev {name}", "h1"),
               f"the port of {name} forwards")


def send_guest_frames(name, phase):
    sender = open_sender(name)
    for destination in DESTINATIONS:
        sender.send(bytes.fromhex(destination + SOURCE_MAC + ARP_REQUEST))
        for tags in VLAN_TAGS:
            sender.send(make_udp_frame(destination, tags, f"{name} {phase} {destination} {tags}"))


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    run_shell("ip netns add lan")
    run_shell(
        "ip link add br0 address 02:99:00:00:00:01 up type bridge mcast_snooping 0; "
        "ip link add wire0 up type veth peer name eth0 netns lan; "
        "ip link add link wire0 name lan0 up master br0 type macvlan mode passthru",
        "h1",
    )
    run_shell("ip link set eth0 up", "lan")
    add_guest("early")
    wait_until(lambda: "forwarding" in run_shell("bridge link show dev lan0", "h1"),
               "the LAN port forwards")
    run_shell("ip link set tap1 master br0", "h1")
    wait_until(
        lambda: "drop" in run_shell("nft list table arp overlayd-guests", "h1", check=False),
        "the bridge is closed",
    )
    service = open_socket("h1", socket.AF_INET, socket.SOCK_DGRAM)
    service.bind(("192.0.2.1", 9000))
    lldp_agent = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW, 0)
    lldp_agent.bind(("early", ETHER_TYPE_LLDP))
    send_guest_frames("early", "running")
    if not is_control:
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
    add_guest("late")
    for name in ("early", "late"):
        send_guest_frames(name, "later")
    open_sender("early").send(bytes.fromhex(f"0180c200000e{SOURCE_MAC}88cc") + bytes(46))
    open_sender("lan").send(make_udp_frame(BRIDGE_MAC, "", "lan"))
    service.settimeout(10)
    lldp_agent.settimeout(10)
    labels = [service.recv(100).decode()]
    lldp_packet_type = lldp_agent.recvfrom(100)[1][2]
    time.sleep(0.3)
    service.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True:
            labels.append(service.recv(100).decode())
    has_neighbor = "10.0.0.1" in run_shell("ip neighbor", "h1")
    is_bug = labels != ["lan"] or has_neighbor or lldp_packet_type != socket.PACKET_MULTICAST
    print(f"{'BUG' if is_bug else 'OK'}: the host received {len(labels)} datagrams, such as "
          f"{labels[:5]}, and LLDP with packet type {lldp_packet_type}; ARP: {has_neighbor}")
    return int(is_bug)


run_isolated(run_test)
