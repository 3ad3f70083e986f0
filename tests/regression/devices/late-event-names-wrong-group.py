#!/usr/bin/env python3
"""A late too-big event for a gateway's multicast must name the frame's group.

vm2 has moved, and the paused controller has not recorded that, so it gets directed copies. The MTU
toward it falls, and the gateway vm1 sends a large frame from an unlisted address, and then a small
one. With --control, vm2 does not move.
"""

import json
import signal
import socket
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import SetupError, open_socket, run_isolated, run_shell, wait_until

HEADER = bytes.fromhex("0180c2000015" "02ee00000001" "88b6")
ANNOUNCEMENT = bytes.fromhex("ffffffffffff" "020000000002" "8035").ljust(60, b"\0")


def run_test(is_control):
    fleet = DeviceFleet(
        3, [format_vm(1, 1, extra_lines="is_gateway = true"), format_vm(2, 2, port="vhost-user")]
    )
    # A bridge checks no size of a packet that is still to be segmented.
    run_shell("ethtool -K eth0 tx off", "h1")
    fleet.start_hosts()
    driver = connect_driver(fleet.get_socket_path(2, 2))
    if not is_control:
        fleet.run_overlayctl_line("vm move vm2 h3 --wait")
        fleet.controller.send_signal(signal.SIGSTOP)
        driver.connection.close()
        driver = connect_driver(fleet.get_socket_path(2, 3))
        driver.send_frame(ANNOUNCEMENT)
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW)

    def send_frame(size):
        sender.sendto(HEADER.ljust(size, b"x"), ("tap1", 0))

    def is_delivered():
        send_frame(1400)
        time.sleep(0.2)
        return any(frame.startswith(HEADER) for frame in driver.receive_frames())

    wait_until(is_delivered, "vm2 gets the gateway's multicast")
    # The first copies take vm2's previous host.
    for _ in range(5):
        wait_until(is_delivered, "vm2 gets a further multicast")
    subscriber = socket.socket(socket.AF_UNIX)
    subscriber.connect(f"{fleet.directory}/h1/run/events.sock")
    subscriber.settimeout(10)
    run_shell("ip link set uplink2 mtu 1300; ip link set uplink3 mtu 1300")
    send_frame(1400)
    send_frame(100)
    event = json.loads(subscriber.makefile().readline())
    headers = bytes.fromhex(event["headers"])
    if headers[6:14] != HEADER[6:]:
        raise SetupError(f"the event is for another frame: {headers.hex()}")
    is_bug = not headers.startswith(HEADER) or event["frame_size"] != 1400
    print(f"{'BUG' if is_bug else 'OK'}: the event names the group {headers[:6].hex(':')} "
          f"and {event['frame_size']} bytes")
    return int(is_bug)


run_isolated(run_test)
