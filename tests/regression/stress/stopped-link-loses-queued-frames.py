#!/usr/bin/env python3
"""FR2: frames that expire in the queue of a stopped Ethernet link must be sent again.

The vhost-user uplinks of h1 and h2 are joined by a lossless link with a ring of 256 entries. It
stops three times for 1.5 s, under bursts of 32 frames every 5 ms. With --control, it stops for
0.7 s, which is below the queue's timeout.
"""
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import StressFleet, TapGuest, VhostGuest, make_vm

STOP_DURATION = 0.7 if IS_CONTROL else 1.5
BURST_FRAME_COUNT = 32
BURST_INTERVAL = 0.005


def forward_packets(source, destination):
    for packet in source.receive_frames():
        while destination.count_free_buffers() == 0:
            destination.flush_frames()
        destination.queue_frame(packet)
    destination.flush_frames()


def test_stopped_link(fleet):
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
        drivers.append(VhostGuest(0, 256).connect_backend(path))
    sender = VhostGuest(1, 256).connect_backend(hosts[0].get_vm_socket_path(1))
    receiver = TapGuest(2)
    sent_count, received, burst_time = 0, set(), 0
    phases = [(2, True, True), (STOP_DURATION, False, True)] * 3 + [(2, True, True),
                                                                    (4, True, False)]
    for duration, is_link_running, is_sending in phases:
        deadline = time.monotonic() + duration
        while (now := time.monotonic()) < deadline:
            if is_link_running:
                forward_packets(*drivers)
                forward_packets(*reversed(drivers))
            if is_sending and now >= burst_time:
                burst_time = now + BURST_INTERVAL
                for _ in range(min(BURST_FRAME_COUNT, sender.count_free_buffers())):
                    header = receiver.mac + sender.mac + b"\x88\xb6" + sent_count.to_bytes(4, "big")
                    sender.queue_frame(header.ljust(100, b"\0"))
                    sent_count += 1
                sender.flush_frames()
            received.update(sequence for sequence, _ in receiver.receive_frames())
            time.sleep(0.0005)
    print("drop counters:", [host.get_drops() for host in hosts])
    lost_count = sent_count - len(received)
    return lost_count > 0, f"{lost_count} of {sent_count} lost"


run_scenario(test_stopped_link, StressFleet)
