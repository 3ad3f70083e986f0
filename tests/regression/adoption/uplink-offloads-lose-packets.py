#!/usr/bin/env python3
"""An adopted host must deliver TCP and UDP with every receive offload that is set after take-over.

h1 receives wire-sized packets from the managed h2, and GRO merges them. With --control, the uplink
keeps plain GRO.
"""

import contextlib
import json
import signal
import socket
import threading

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import enter_namespace, poll_until, run_command, run_scenario
from guest_stream import transfer_stream

SO_RCVBUFFORCE = 33
UDP_SEGMENT = 103
DATAGRAM_COUNT = 40
SETTINGS = ("ethtool -K eth0 rx-udp-gro-forwarding on",
            "ethtool -K eth0 rx-udp-gro-forwarding off rx-gro-list on")


def count_datagrams(sender, receiver):
    with enter_namespace(sender.name):
        output_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with enter_namespace(receiver.name):
        input_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    input_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 22)
    input_socket.bind((receiver.ipv4, 0))
    input_socket.settimeout(3)
    output_socket.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1000)
    output_socket.sendto(bytes(DATAGRAM_COUNT * 1000), input_socket.getsockname())
    count = 0
    with contextlib.suppress(TimeoutError):
        while count < DATAGRAM_COUNT and input_socket.recv(2000) == bytes(1000):
            count += 1
    return count


def check_offloads(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100)
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    receiver, sender = guests
    host = receiver.host
    fleet.apply_guests(*guests)
    run_command("ethtool", "-K", "h1-eth0", "tx", "off", "tso", "off", "tx-udp-segmentation", "off",
                "tx-udp_tnl-segmentation", "off", "tx-udp_tnl-csum-segmentation", "off")
    host.run_shell("ethtool -K eth0 gro on")
    fleet.adopt_hosts(*fleet.hosts)
    results = []
    for setting in ["true"] if is_control else SETTINGS:
        host.run_shell(setting)
        poll_until(lambda: "rx-gro-list: off" in host.run_shell("ethtool -k eth0"), 5)
        results.append((transfer_stream(sender, receiver), count_datagrams(sender, receiver)))
    # A stopped overlayd cannot turn the offload off. Only some kernels then drop the datagrams.
    host.daemon.send_signal(signal.SIGSTOP)
    host.run_shell("true" if is_control else SETTINGS[-1])
    threading.Timer(0.5, host.daemon.send_signal, [signal.SIGCONT]).start()
    count_datagrams(sender, receiver)
    link = json.loads(host.run_shell("ip -json -statistics link show ovsegment0"))[0]
    drop_count = link["stats64"]["tx"]["dropped"]
    is_counted = poll_until(
        lambda: host.get_status()["counters"].get("drop_segmenter") == drop_count, 10)
    return set(results) != {(True, DATAGRAM_COUNT)} or not is_counted, (
        f"for each setting, whether the stream arrived, and how many of {DATAGRAM_COUNT} "
        f"datagrams: {results}; the segmenter dropped {drop_count} packets while overlayd was "
        f"stopped, and drop_segmenter agrees: {is_counted}")


run_scenario(check_offloads, AdoptionFleet)
