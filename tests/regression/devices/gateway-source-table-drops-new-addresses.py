#!/usr/bin/env python3
"""A gateway's frames must arrive while fewer than 4,096 of its addresses are active in a second.

h1 runs $PREVIOUS_RELEASE and has the gateway of a network with rules. The gateway
sends one frame from each of 4,600 addresses, 400 a second. --control repeats 2,000 addresses.
"""

import os
import socket
import struct
import time

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, format_mac, open_socket, run_isolated, run_shell

ETHER_TYPE = 0x88B5
FRAME_COUNT = 4600
RATE_FPS = 400


def run_test(is_control):
    fleet = DeviceFleet(
        2, [format_vm(1, 1, extra_lines="is_gateway = true"), format_vm(2, 2)],
        config_lines="workers = 1", network_lines='rules = [{ action = "deny", source_tag = 7 }]',
    )
    fleet.get_host(1).start_daemon(build=f"{os.environ['PREVIOUS_RELEASE']}/overlayd")
    fleet.get_host(2).start_daemon()
    fleet.run_overlayctl_line("wait")
    run_shell(f"ip link set tap1 txqueuelen {FRAME_COUNT}", "h1")
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW)
    sender.bind(("tap1", 0))
    receiver = open_socket("h2", socket.AF_PACKET, socket.SOCK_RAW)
    receiver.bind(("tap2", ETHER_TYPE))
    receiver.settimeout(2)
    destination = bytes.fromhex(format_mac(2).replace(":", ""))
    address_count = 2000 if is_control else FRAME_COUNT
    start_time = time.monotonic()
    for index in range(FRAME_COUNT):
        time.sleep(max(0, start_time + index / RATE_FPS - time.monotonic()))
        sender.send(destination + struct.pack("!HIH46x", 0x02AA, index % address_count, ETHER_TYPE))
    received_count = 0
    try:
        while receiver.recv(2048):
            received_count += 1
    except TimeoutError:
        pass
    if received_count == 0:
        raise SetupError("no frame of the gateway reaches vm2")
    is_bug = received_count != FRAME_COUNT
    drops = {
        name: value for name, value in fleet.get_host(2).get_counters().items() if "drop" in name
    }
    print(f"{'BUG' if is_bug else 'OK'}: {received_count} of {FRAME_COUNT} frames arrived; "
          f"h2's drop counters: {drops}")
    return int(is_bug)


run_isolated(run_test)
