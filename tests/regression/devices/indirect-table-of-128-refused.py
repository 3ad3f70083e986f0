#!/usr/bin/env python3
"""A frame in 128 descriptors must be carried, also if they are in an indirect table.

--control uses 127 descriptors.
"""

import struct
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import run_isolated
from harness.vhost_user import NET_HEADER_SIZE

DESCRIPTOR_NEXT, DESCRIPTOR_INDIRECT = 1, 4
DESCRIPTOR_SIZE = 16
SEGMENT_SIZE = 8
DATA_OFFSET = 4096
FRAME_COUNT = 10


def send_indirect_frame(driver, descriptor_count):
    table_address = driver.get_next_buffer_address()
    data_address = table_address + DATA_OFFSET
    data = (bytes(NET_HEADER_SIZE) + bytes.fromhex("02000000000202000000000188b6")).ljust(
        descriptor_count * SEGMENT_SIZE, b"x")
    driver.memory[data_address:data_address + len(data)] = data
    for index in range(descriptor_count):
        struct.pack_into("<QIHH", driver.memory, table_address + index * DESCRIPTOR_SIZE,
                         data_address + index * SEGMENT_SIZE, SEGMENT_SIZE,
                         DESCRIPTOR_NEXT if index + 1 < descriptor_count else 0, index + 1)
    driver.send_buffer(descriptor_count * DESCRIPTOR_SIZE, DESCRIPTOR_INDIRECT)


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1, port="vhost-user"), format_vm(2, 1, port="vhost-user")])
    fleet.start_hosts()
    sender = connect_driver(fleet.get_socket_path(1, 1))
    receiver = connect_driver(fleet.get_socket_path(2, 1))
    for _ in range(FRAME_COUNT):
        send_indirect_frame(sender, 127 if is_control else 128)
    time.sleep(1)
    received_count = len(receiver.receive_frames())
    is_bug = received_count != FRAME_COUNT
    print(f"{'BUG' if is_bug else 'OK'}: {received_count} of {FRAME_COUNT} frames arrived; "
          f"{fleet.get_host(1).get_counters()}")
    return int(is_bug)


run_isolated(run_test)
