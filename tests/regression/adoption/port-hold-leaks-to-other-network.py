#!/usr/bin/env python3
"""The frames that overlayd holds for one guest's port must never reach another network's guest.

A guest of network 100 sends UDP with segmentation offload, as QUIC does, to a neighbor. That
neighbor and a guest of network 200 restart in turn, so overlayd raises their `txqueuelen`. Another
VM of the host has an armed move meanwhile. With --control, the sender uses no offload.
"""

import multiprocessing
import socket
import time

from adoption_setup import AdoptionFleet, LinuxGuest, TapGuest, format_network, format_vm
from harness import SetupError, enter_namespace, run_scenario, wait_until

UDP_SEGMENT = 103
SEGMENT_SIZE = 1200
SEGMENT_COUNT = 40
MARKER = b"network 100 "
DURATION_S = 35
DESTINATION = ("10.0.0.2", 9000)


def send_datagrams(guest, uses_offload, start_event):
    start_event.wait()
    with enter_namespace(guest.name):
        sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    if uses_offload:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SEGMENT_SIZE)
    datagram = MARKER * (SEGMENT_SIZE // len(MARKER))
    while True:
        for _ in range(1 if uses_offload else SEGMENT_COUNT):
            sender.sendto(datagram * (SEGMENT_COUNT if uses_offload else 1), DESTINATION)
        time.sleep(0.0002)


def restart_guest(guest):
    guest.stop_guest()
    guest = TapGuest(guest.host, guest.vni, guest.mac, guest.port)
    wait_until(lambda: "qlen 8192" in guest.host.run_shell(f"ip link show dev {guest.port}"),
               f"overlayd has raised the txqueuelen of {guest.port}")
    time.sleep(0.03)
    return guest


def count_marked_frames(guest):
    return sum(MARKER in frame for frame in guest.read_frames())


def check_isolation(fleet, is_control):
    host, _ = fleet.create_hosts(2)
    for each_host in fleet.hosts:
        for vni in (100, 200):
            each_host.create_bridge(vni)
    sender = LinuxGuest(host, 100, "52:54:00:00:00:01", "vnet1", 1)
    # The fork comes first, so that the sender inherits no TAP descriptor.
    start_event = multiprocessing.Event()
    multiprocessing.Process(target=send_datagrams,
                            args=(sender, not is_control, start_event)).start()
    neighbor, outsider, mover = (TapGuest(host, vni, f"52:54:00:00:00:0{index}", f"vnet{index}")
                                 for index, vni in ((2, 100), (3, 200), (4, 200)))
    sender.run_shell(f"ip neighbour add {DESTINATION[0]} lladdr {neighbor.mac} dev eth0")
    fleet.apply_entries(
        format_network(100), format_network(200),
        *(format_vm(guest.port, guest) for guest in (sender, neighbor, outsider, mover)),
    )
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    start_event.set()
    time.sleep(0.5)
    if count_marked_frames(neighbor) == 0:
        raise SetupError("the neighbor receives no datagram")
    deadline = time.monotonic() + DURATION_S
    restart_count = leaked_count = 0
    while leaked_count == 0 and time.monotonic() < deadline:
        neighbor = restart_guest(neighbor)
        outsider = restart_guest(outsider)
        leaked_count = count_marked_frames(outsider)
        restart_count += 1
    return leaked_count != 0, (
        f"after {restart_count} restarts, the guest of network 200 has {leaked_count} frames of "
        "network 100")


run_scenario(check_isolation, AdoptionFleet)
