#!/usr/bin/env python3
"""FR1: a full Ethernet link must be backpressure for a guest, and not cost it frames.

The script connects the vhost-user uplinks of h1 and h2 by a link of limited rate. A guest on h1
sends faster, in batches of 6 frames, and waits whenever its ring is full. With --control, the
link is faster than the guest.
"""
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import StressFleet, TapGuest, VhostGuest, make_vm

FRAME_SIZE = 1400
LINK_FRAMES_PER_SECOND = 100000 if IS_CONTROL else 800
FRAME_COUNT = 12000
BATCH_FRAME_COUNT = 6
BUFFER_SIZE = 9216


def forward_packets(source, destination):
    packets = source.receive_frames()
    for packet in packets:
        destination.queue_frame(packet)
    if packets:
        destination.flush_frames()
    return len(packets)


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
                f'underlay_mtu = 9000\n[uplink]\ntype = "vhost-user"\n'
                f'socket_paths = ["{path}"]\nmac = "02:00:00:00:ff:0{number}"\n'
                f'next_hop_mac = "02:00:00:00:ff:0{3 - number}"',
            )
        )
        drivers.append(VhostGuest(0, 64 if number == 1 else 1024, BUFFER_SIZE)
                       .connect_backend(path))
    sender = VhostGuest(1, 256, BUFFER_SIZE).connect_backend(hosts[0].get_vm_socket_path(1))
    receiver = TapGuest(2)
    sent_count, received = 0, set()
    start_time = link_free_time = progress_time = time.monotonic()
    while len(received) < FRAME_COUNT and (now := time.monotonic()) < progress_time + 4:
        if now >= link_free_time:
            link_free_time = now + forward_packets(*drivers) / LINK_FRAMES_PER_SECOND
        forward_packets(*reversed(drivers))
        if now > start_time + 1 and sender.count_free_buffers() >= BATCH_FRAME_COUNT:
            for _ in range(min(BATCH_FRAME_COUNT, FRAME_COUNT - sent_count)):
                header = receiver.mac + sender.mac + b"\x88\xb6" + sent_count.to_bytes(4, "big")
                sender.queue_frame(header.ljust(FRAME_SIZE, b"\0"))
                sent_count += 1
            sender.flush_frames()
        for sequence, _ in receiver.receive_frames():
            received.add(sequence)
            progress_time = now
        time.sleep(0.002)
    print("drop counters:", [host.get_drops() for host in hosts])
    lost_count = sent_count - len(received)
    return lost_count > 0, f"{lost_count} of {sent_count} lost"


run_scenario(test_slow_link, StressFleet)
