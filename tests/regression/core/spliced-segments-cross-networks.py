#!/usr/bin/env python3
"""B2: the segments of two networks' frames must not be joined into one packet.

Two networks use the same addresses. Each sends a datagram without DF, and the two differ only after
byte 400. The underlay drops both originals, and then four consecutive segments.
With --control, it drops no segment."""
import select
import time

from core_setup import CoreFleet
from harness import run_scenario

IS_TENANT_PACKET = "udp dport 6081 @th,96,24 != 0xffffff"
IS_SEGMENT = "udp dport 6081 @th,96,24 0xffffff @th,248,8 72"
PORT_COUNT = 64


def receive_frames(connection):
    frames = []
    while select.select([connection], [], [], 0)[0]:
        frames.append(connection.recv(2048))
    return frames


def test_splice(fleet, is_control):
    hosts = [fleet.add_next_host(), fleet.add_next_host()]
    red, blue = [[fleet.add_vm(host, name) for host in hosts] for name in ("red", "blue")]
    for original, clone in zip(red, blue):
        clone.mac, clone.address = original.mac, original.address
    fleet.start_fleet("switched", has_loss_repair=True)
    red_sender, blue_sender = red[0].open_socket(), blue[0].open_socket()
    red_receiver = red[1].open_socket()

    def send_datagram(connection, port, text, size):
        payload = bytes(500) + text if text else b""
        connection.send(red[0].build_udp_frame(red[1], port, payload, size, flags=0))

    for port in list(range(1000, 1000 + PORT_COUNT)) * 2:
        send_datagram(red_sender, port, b"RED", 1400)
        time.sleep(0.01)
    receive_frames(red_receiver)
    rules = [f"{IS_TENANT_PACKET} meta length > 1300 drop"]
    if not is_control:
        rules.append(f"{IS_SEGMENT} numgen inc mod 8 1-4 drop")
    for port in range(1000, 1000 + PORT_COUNT):
        fleet.underlay.set_rules(*rules)
        send_datagram(red_sender, port, b"RED", 1400)
        send_datagram(blue_sender, port, b"BLUE", 1400)
        time.sleep(0.002)
        send_datagram(red_sender, port, b"", 100)
        send_datagram(blue_sender, port, b"", 100)
        time.sleep(0.05)
    time.sleep(1)
    frames = receive_frames(red_receiver)
    red_count, blue_count = [sum(text in frame for frame in frames) for text in (b"RED", b"BLUE")]
    return blue_count != 0, (f"network red got {red_count} of its own datagrams and {blue_count} "
                             f"of network blue; h1 has {hosts[0].get_counters()}")


run_scenario(test_splice, CoreFleet)
