#!/usr/bin/env python3
"""Tenant frames must not leave in clear text while an IPsec policy protects UDP port 4789.

Both hosts have ESP in transport mode for that port, and another program has the first source port
of h1's lanes. They are adopted by force and assigned the stage switched. Later they get a policy
for Geneve too. It needs the esp4 module, so it runs on Debian's kernel under QEMU. With --control,
both policies exist from the start, and the source port is free.
"""

import socket
import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, enter_namespace, poll_until, run_scenario, wait_for_delivery
from debian_kernel import run_on_debian_kernel

KERNEL_MODULES = ("xfrm_user", "esp4", "authenc", "echainiv")
ALGORITHMS = f"enc 'ecb(cipher_null)' '' auth 'hmac(sha256)' 0x{'11' * 32}"
SO_RCVBUFFORCE = 33
FIRST_LANE_PORT = 61440
FRAME_COUNT = 20
# Longer than overlayd holds a frame.
FALLBACK_TIMEOUT_S = 10


def list_directions(fleet):
    first, second = fleet.hosts
    return [(first, second), (second, first)]


def add_states(fleet):
    for spi, (source, destination) in enumerate(list_directions(fleet), 0x101):
        for host in fleet.hosts:
            host.run_shell(f"ip xfrm state add src {source.address} dst {destination.address} "
                           f"proto esp spi {spi} mode transport {ALGORITHMS}")


def add_policies(fleet, port):
    for direction, index in (("in", 1), ("out", 0)):
        for pair in list_directions(fleet):
            pair[index].run_shell(
                f"ip xfrm policy add src {pair[0].address} dst {pair[1].address} proto udp "
                f"dport {port} dir {direction} tmpl proto esp mode transport")


def count_clear_packets(capture):
    """Returns the number of UDP packets for a tunnel port, with control messages."""
    count = 0
    while True:
        try:
            packet = capture.recv(2048)
        except BlockingIOError:
            return count
        count += (packet[12:14] == b"\x08\x00" and packet[23] == socket.IPPROTO_UDP
                  and int.from_bytes(packet[36:38], "big") in (4789, 6081))


def send_first_frames(sender, receiver):
    """Returns the numbers that arrive, and the seconds until the last one. The frames wait for the
    fallback to VXLAN, which first tries Geneve twice from each source port."""
    receiver.read_frames()
    start_time, numbers = time.monotonic(), []
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
        time.sleep(0.002)
    poll_until(lambda: numbers.extend(receiver.read_sequence_numbers())
               or len(numbers) >= FRAME_COUNT, FALLBACK_TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    time.sleep(0.25)
    return numbers + receiver.read_sequence_numbers(), duration_s


def check_clear_text(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    add_states(fleet)
    add_policies(fleet, 4789)
    with enter_namespace(sender.host.name):
        port_holder = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    if is_control:
        add_policies(fleet, 6081)
    else:
        port_holder.bind(("", FIRST_LANE_PORT))
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
    capture.bind(("h1-eth0", 3))
    wait_for_delivery(sender, receiver)
    refusals = []
    for host in fleet.hosts:
        host.start_daemon()
        refusals.append("IPsec" in host.run_adopt("take-over", "--clsact", check=False).stderr)
        host.run_adopt("take-over", "--clsact", "--force")
    fleet.run_overlayctl("stage", "switched", "--all")
    is_reported = is_control or poll_until(
        lambda: "IPsec policy" in sender.host.get_status()["error"], 30)
    first_numbers, duration_s = send_first_frames(sender, receiver)
    if not is_control:
        add_policies(fleet, 6081)
    uses_geneve = poll_until(lambda: count_delivered(sender, receiver, 1) == 1
                             and sender.host.get_status()["counters"]["sent_geneve"] > 0, 60)
    frame_count = count_delivered(sender, receiver, FRAME_COUNT)
    clear_count = count_clear_packets(capture)
    # The underlay's veth pairs have a queue per CPU, so the order is not judged.
    is_correct = (all(refusals) and is_reported and uses_geneve and frame_count == FRAME_COUNT
                  and sorted(first_numbers) == list(range(FRAME_COUNT)))
    return clear_count > 0 or not is_correct, (
        f"{clear_count} packets were in clear text; take-over refused: {refusals}; the host "
        f"reported the policy: {is_reported}; of {FRAME_COUNT} frames, {first_numbers} arrived "
        f"after {duration_s:.2f} s without a policy for Geneve, and {frame_count} with one; "
        f"Geneve is in use: {uses_geneve}")


run_on_debian_kernel(*KERNEL_MODULES)
run_scenario(check_clear_text, AdoptionFleet)
