#!/usr/bin/env python3
"""A vhost-user uplink must reassemble a packet whose fragments arrive from two routers.

The script is the switch in front of h1, and delivers an unmanaged host's fragmented VXLAN packets.
The second fragments have another Ethernet source. With --control, both have the same one.
With --ecn, they have too, but the second fragment has a congestion mark that the guest must get.
"""

import contextlib
import socket
import struct
import sys
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import format_mac, open_socket, run_isolated

HOST_MAC = "02:00:00:00:02:01"
PACKET_COUNT = 20
FIRST_FRAGMENT_SIZE = 1480
MORE_FRAGMENTS = 0x2000
ECT_0, CONGESTION_EXPERIENCED = 2, 3
PROTOCOL = 253


def parse_mac(text):
    return bytes.fromhex(text.replace(":", ""))


def make_packet(addresses, protocol, payload, identification, fragment_field=0, ecn=ECT_0):
    header = struct.pack("!BBHHHBBH", 0x45, ecn, 20 + len(payload), identification, fragment_field,
                         64, protocol, 0) + b"".join(map(socket.inet_aton, addresses))
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    return header[:10] + struct.pack("!H", checksum) + header[12:] + payload


def run_test(is_control):
    marks_congestion = "--ecn" in sys.argv
    fleet = DeviceFleet(
        1,
        [
            format_vm(1, 1), format_vm(2, 9),
            '[[host]]\nname = "h9"\naddress = "198.51.100.9"\nmanaged = false\n',
        ],
    )
    path = f"{fleet.directory}/uplink.sock"
    fleet.get_host(1).configure_uplink(
        "vhost-user",
        uplink_lines=f'socket_paths = ["{path}"]\n'
        f'mac = "{HOST_MAC}"\nnext_hop_mac = "02:00:00:00:03:01"',
    )
    fleet.start_hosts()
    driver = connect_driver(path)
    fleet.attach_guest(1, 1)
    receiver = open_socket("vm1", socket.AF_INET, socket.SOCK_RAW, PROTOCOL)
    receiver.settimeout(1)
    time.sleep(0.5)
    for number in range(PACKET_COUNT):
        frame = (parse_mac(format_mac(1) + format_mac(2)) + b"\x08\x00"
                 + make_packet(("10.0.0.2", "10.0.0.1"), PROTOCOL, bytes(1480), number))
        datagram = struct.pack("!4HII", 50000, 4789, 16 + len(frame), 0, 8 << 24, 100 << 8) + frame
        for router_number, payload, fragment_field, ecn in (
                (1, datagram[:FIRST_FRAGMENT_SIZE], MORE_FRAGMENTS, ECT_0),
                (1 if is_control or marks_congestion else 2, datagram[FIRST_FRAGMENT_SIZE:],
                 FIRST_FRAGMENT_SIZE // 8, CONGESTION_EXPERIENCED if marks_congestion else ECT_0)):
            driver.send_frame(parse_mac(f"{HOST_MAC}:02:00:00:00:03:0{router_number}") + b"\x08\x00"
                              + make_packet(("198.51.100.9", "192.0.2.1"), socket.IPPROTO_UDP,
                                            payload, number, fragment_field, ecn))
    ecn_values = []
    with contextlib.suppress(TimeoutError):
        while True:
            ecn_values.append(receiver.recv(2048)[1] & 3)
    is_bug = ecn_values != [CONGESTION_EXPERIENCED if marks_congestion else ECT_0] * PACKET_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: {len(ecn_values)} of {PACKET_COUNT} packets arrived, "
          f"{ecn_values.count(CONGESTION_EXPERIENCED)} with a congestion mark")
    return int(is_bug)


run_isolated(run_test)
