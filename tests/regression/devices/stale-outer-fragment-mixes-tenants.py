#!/usr/bin/env python3
"""B2: a vhost-user uplink must not complete a packet with the stale fragment of another tenant's.

h9 runs kernel VXLAN without UDP checksums, and fragments the full-size frames of its guests. The
underlay loses the first fragments of 20 packets of network b. Network a then sends until h9's IP
identification has wrapped. With --control, h1 has the UDP uplink.
"""

import fcntl
import os
import socket
import struct
import sys
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import SetupError, enter_namespace, format_mac, open_socket, run_isolated, run_shell

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x0002, 0x1000
ETHER_TYPE = 0x88B6
PAYLOAD_SIZE = 1500
LOST_FRAGMENT_COUNT = 20
BATCH_SIZE = 50
FRAME_COUNT = 70000
CHECKSUM_OPTION = "udpcsum" if "--checksum" in sys.argv else "noudpcsum"


class TapLink:
    def __init__(self, namespace, address):
        with enter_namespace(namespace):
            self._descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self._descriptor, TUNSETIFF,
                    struct.pack("16sH22x", b"eth0", IFF_TAP | IFF_NO_PI))
        run_shell(f"ip address add {address}/24 dev eth0; ip link set eth0 up", namespace)

    def send_frame(self, frame):
        os.write(self._descriptor, frame)

    def receive_frames(self):
        frames = []
        try:
            while True:
                frames.append(os.read(self._descriptor, 2048))
        except BlockingIOError:
            return frames


def open_guest_socket(namespace, device):
    guest = open_socket(namespace, socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, 0)
    guest.bind((device, ETHER_TYPE))
    return guest


def make_frame(source_number, destination_number, letter):
    addresses = (format_mac(destination_number) + format_mac(source_number)).replace(":", "")
    return bytes.fromhex(addresses) + ETHER_TYPE.to_bytes(2, "big") + letter * PAYLOAD_SIZE


def run_test(is_control):
    fleet = DeviceFleet(
        1,
        [
            format_vm(1, 1), format_vm(2, 9), format_vm(3, 1, "b"), format_vm(4, 9, "b"),
            '[[host]]\nname = "h9"\naddress = "192.0.2.9"\nmanaged = false\n',
        ],
    )
    run_shell("ip link delete uplink1; ip netns add h9")
    if is_control:
        uplink = TapLink("h1", "192.0.2.1")
        run_shell("ip link set eth0 mtu 1600", "h1")
        fleet.start_hosts()
    else:
        fleet.get_host(1).configure_uplink(
            "vhost-user", uplink_lines='socket_paths = ["uplink.sock"]'
        )
        fleet.start_hosts()
        uplink = connect_driver(f"{fleet.directory}/h1/uplink.sock")
    kernel_link = TapLink("h9", "192.0.2.9")
    for vni in (100, 200):
        run_shell(
            f"ip link add vxlan{vni} mtu 1500 up type vxlan id {vni} local 192.0.2.9 "
            f"remote 192.0.2.1 dstport 4789 {CHECKSUM_OPTION}",
            "h9",
        )
    sender_a, sender_b = (open_guest_socket("h9", f"vxlan{vni}") for vni in (100, 200))
    receiver = open_guest_socket("h1", "tap1")
    frame_a, frame_b = make_frame(2, 1, b"a"), make_frame(4, 3, b"b")
    received = []

    def forward_packets(drops_first_fragments=False):
        for packet in kernel_link.receive_frames():
            if not (drops_first_fragments and packet[20:22] == b"\x20\0"):
                uplink.send_frame(packet)
        for packet in uplink.receive_frames():
            kernel_link.send_frame(packet)
        try:
            while True:
                frame = receiver.recv(2048)
                received.append(None if frame == frame_a else frame)
        except BlockingIOError:
            pass

    def forward_for_duration(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            forward_packets()
            time.sleep(0.005)

    sender_a.send(frame_a)
    forward_for_duration(1.5)
    if len(received) != 1:
        raise SetupError("vm2 does not reach vm1")
    received.clear()
    for _ in range(LOST_FRAGMENT_COUNT):
        sender_b.send(frame_b)
    forward_packets(drops_first_fragments=True)
    start_time = time.monotonic()
    for _ in range(FRAME_COUNT // BATCH_SIZE):
        for _ in range(BATCH_SIZE):
            sender_a.send(frame_a)
        forward_packets()
        time.sleep(0.0005)
    if time.monotonic() > start_time + 25:
        raise SetupError(f"sending {FRAME_COUNT} frames took over 25 s")
    forward_for_duration(1)
    altered = [frame for frame in received if frame is not None]
    lost_count = FRAME_COUNT - len(received)
    leaked_size = sum(frame[14:].count(b"b") for frame in altered)
    is_bug = bool(altered or lost_count)
    print(f"{'BUG' if is_bug else 'OK'}: of network a's {FRAME_COUNT} frames, {lost_count} were "
          f"lost and {len(altered)} altered, with {leaked_size} bytes of network b")
    return int(is_bug)


run_isolated(run_test)
