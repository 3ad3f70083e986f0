#!/usr/bin/env python3
"""FR1: a full Ethernet link must be backpressure for a bulk sender, and not cost it frames.

The script connects the vhost-user uplinks of h1 and h2 by a lossless link of 20 Mbit/s. A guest
on h1 keeps its ring full. With --control, the link carries 100 Mbit/s.
"""
import collections
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import StressFleet, TapGuest, VhostGuest, make_vm

FRAME_SIZE = 1400
LINK_FRAMES_PER_SECOND = 8500 if IS_CONTROL else 1700
LINK_RING_SIZE = 256
FRAME_COUNT = 25000


def forward_packets(source, destination, max_count):
    """Takes at most `max_count` packets from the ring of `source`. Returns their number."""
    ring_position = source.get_used_position(0)
    count = min(max_count, (ring_position - source.positions[0]) & 0xFFFF,
                destination.count_free_buffers())
    source.get_used_position = lambda queue: source.positions[0] + count
    packets = source.receive_frames()
    del source.get_used_position
    for packet in packets:
        destination.queue_frame(packet)
    if packets:
        destination.flush_frames()
    return count


def test_slow_link(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "tenant", "vhost-user"), make_vm(2, 2, "tenant")]
    fleet.apply_inventory(2, [{"name": "tenant", "vni": 1}], vms)
    hosts, drivers = [], []
    for number in (1, 2):
        path = fleet.directory / f"uplink{number}.sock"
        hosts.append(
            fleet.start_host(
                number,
                f'[uplink]\ntype = "vhost-user"\n'
                f'socket_paths = ["{path}"]\nmac = "02:00:00:00:ff:0{number}"\n'
                f'next_hop_mac = "02:00:00:00:ff:0{3 - number}"',
            )
        )
        drivers.append(VhostGuest(0, LINK_RING_SIZE if number == 1 else 1024)
                       .connect_backend(path))
    sender = VhostGuest(1, 256).connect_backend(hosts[0].get_vm_socket_path(1))
    receiver = TapGuest(2)
    sent_count, received = 0, collections.Counter()
    start_time = link_free_time = progress_time = time.monotonic()
    while len(received) < FRAME_COUNT and (now := time.monotonic()) < progress_time + 4:
        link_free_time = max(link_free_time, now - 0.01)
        due_count = int((now - link_free_time) * LINK_FRAMES_PER_SECOND)
        link_free_time += forward_packets(*drivers, due_count) / LINK_FRAMES_PER_SECOND
        forward_packets(*reversed(drivers), 1024)
        if now > start_time + 1:
            for _ in range(min(sender.count_free_buffers(), FRAME_COUNT - sent_count)):
                header = receiver.mac + sender.mac + b"\x88\xb6" + sent_count.to_bytes(4, "big")
                sender.queue_frame(header.ljust(FRAME_SIZE, b"\0"))
                sent_count += 1
            sender.flush_frames()
        for sequence, _ in receiver.receive_frames():
            received[sequence] += 1
            progress_time = now
        time.sleep(0.001)
    print("drop counters:", [host.get_drops() for host in hosts])
    lost_count = sent_count - len(received)
    return lost_count > 0, (f"{lost_count} of {sent_count} lost, "
                            f"{received.total() - len(received)} repeated")


run_scenario(test_slow_link, StressFleet)
