#!/usr/bin/env python3
"""A gateway's frames must arrive while fewer than 4,096 of its addresses are active in a second.

h1 runs $PREVIOUS_RELEASE and has the gateway of a network with rules. The gateway
sends one frame from each of 4,600 addresses, 400 a second. --control repeats 2,000 addresses.
"""

import os
import socket
import struct
import time

from device_fleet import (Fleet, SetupError, format_vm, get_vm_mac, open_socket, run_command,
                          run_in_private_namespaces)

ETHER_TYPE = 0x88B5
FRAME_COUNT = 4600
RATE_FPS = 400


def run_test(is_control):
    fleet = Fleet(2, [format_vm(1, 1, extra_lines="is_gateway = true"), format_vm(2, 2)],
                  config_lines="workers = 1",
                  network_lines='rules = [{ action = "deny", source_tag = 7 }]')
    fleet.start_host(1, program=f"{os.environ['PREVIOUS_RELEASE']}/overlayd")
    fleet.start_host(2)
    fleet.run_overlayctl("wait")
    run_command(f"ip link set tap1 txqueuelen {FRAME_COUNT}", "h1")
    sender = open_socket("h1", socket.AF_PACKET, socket.SOCK_RAW)
    sender.bind(("tap1", 0))
    receiver = open_socket("h2", socket.AF_PACKET, socket.SOCK_RAW)
    receiver.bind(("tap2", ETHER_TYPE))
    receiver.settimeout(2)
    destination = bytes.fromhex(get_vm_mac(2).replace(":", ""))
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
    drops = {name: value for name, value in fleet.get_nonzero_counters(2).items() if "drop" in name}
    print(f"{'BUG' if is_bug else 'OK'}: {received_count} of {FRAME_COUNT} frames arrived; "
          f"h2's drop counters: {drops}")
    return int(is_bug)


run_in_private_namespaces(run_test)
