#!/usr/bin/env python3
"""A frame that is lost to a falling path MTU must get a too-big signal, also while another
tenant of the sending host sends full-size frames to a third host that has just died. With
--control the third host stays reachable."""
import contextlib
import socket
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario

BULK_FRAME_COUNT = 40000
BULK_RATE = 25000


def test_header_pool(fleet, is_control):
    sender, receiver, third_host = (fleet.add_next_host() for _ in range(3))
    source, destination = fleet.add_vm(sender), fleet.add_vm(receiver)
    bulk_source, bulk_destination = fleet.add_vm(sender, "other"), fleet.add_vm(third_host, "other")
    fleet.start_fleet("switched")
    events = socket.socket(socket.AF_UNIX)
    events.connect(str(sender.runtime_directory / "events.sock"))
    bulk_socket = bulk_source.open_socket()
    frames = [bulk_source.build_udp_frame(bulk_destination, 7, index.to_bytes(4, "big"), 1400)
              for index in range(BULK_FRAME_COUNT)]
    stream = UdpFrameStream(source, destination, rate=200, ip_sizes=(1500,))
    time.sleep(1)
    bulk_socket.send(frames[0])
    time.sleep(0.05)
    if not is_control:
        fleet.underlay.set_rules(f"ip daddr {third_host.address} drop")
    start_time = time.monotonic()
    for index, frame in enumerate(frames):
        bulk_socket.send(frame)
        if index % 100 == 0:
            time.sleep(max(0, start_time + index / BULK_RATE - time.monotonic()))
    fleet.underlay.set_rules(f"ip daddr {receiver.address} ip length > 1500 drop",
                             "" if is_control else f"ip daddr {third_host.address} drop")
    lowered_at = time.monotonic()
    time.sleep(9)
    counts = stream.finish_stream(4)
    events.setblocking(False)
    event_text = b""
    with contextlib.suppress(BlockingIOError):
        event_text = events.recv(1 << 22)
    event_count = event_text.count(f'"vm":"{source.name}"'.encode())
    first_signal = min((arrival for _, arrival in stream.signals.values()), default=float("inf"))
    print(counts, sender.get_counters())
    return (counts["lost"] > event_count,
            f"{counts['lost']} oversize frames got no ICMP signal and {event_count} an event; the "
            f"first signal came {first_signal - lowered_at:.2f} s after the MTU fell")


run_scenario(test_header_pool, CoreFleet)
