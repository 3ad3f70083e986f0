#!/usr/bin/env python3
"""An adopted host must receive VXLAN on a device that routing selects after take-over.

Both peers move their route to h1 to a new link. h2 is managed and h3 is not. Then each sends
numbered frames, and a TCP stream whose packets reach h1 unsegmented. With --control, the routes
stay.
"""

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import count_delivered, run_scenario, wait_for_delivery
from guest_stream import transfer_stream

FRAME_COUNT = 20


def check_late_uplink(fleet, is_control):
    receiver, *senders = fleet.create_guests(1, 2, 3)
    host, *peers = fleet.hosts
    server, *clients = (
        LinuxGuest(member, 100, f"52:54:00:00:01:0{index}", f"veth{index}", index)
        for index, member in enumerate(fleet.hosts, 1))
    fleet.apply_guests(receiver, *senders, server, *clients)
    fleet.adopt_hosts(host, peers[0])
    for sender in senders:
        wait_for_delivery(sender, receiver)
    host.run_shell("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
    for peer in [] if is_control else peers:
        host.run_shell(f"ip link add {peer.name}-eth0 mtu 1600 up type veth "
                       f"peer eth1 mtu 1600 netns {peer.name}")
        peer.run_shell(f"ip link set eth1 up; ip route add {host.address} dev eth1")
    frame_counts = [count_delivered(sender, receiver, FRAME_COUNT) for sender in senders]
    results = [transfer_stream(client, server) for client in clients]
    return frame_counts != [FRAME_COUNT] * 2 or not all(results), (
        f"{frame_counts} of {FRAME_COUNT} frames arrived from h2 and h3, their streams arrived: "
        f"{results}; the host's error is {host.get_status()['error']!r}")


run_scenario(check_late_uplink, AdoptionFleet)
