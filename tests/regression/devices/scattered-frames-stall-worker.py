#!/usr/bin/env python3
"""Page faults in one guest's memory must not delay another tenant's frames.

vm3 sends 256 valid frames of 127 descriptors each, which lie 64 KiB apart in memory that it has
used and overlayd has not read yet. --control puts each frame's descriptors next to each other.
"""

import struct
import time

from devices_setup import (RING_SIZE, DatagramStream, DeviceFleet, connect_driver,
                           count_ping_replies, format_vm)
from harness import SetupError, run_isolated
from harness.vhost_user import NET_HEADER_SIZE

DESCRIPTOR_NEXT, DESCRIPTOR_INDIRECT = 1, 4
DESCRIPTOR_SIZE = 16
DESCRIPTOR_COUNT = 127
SEGMENT_SIZE = 8
SCATTERED_STRIDE = 64 << 10
FIRST_ADDRESS = 16 << 20
MEMORY_SIZE = FIRST_ADDRESS + RING_SIZE * DESCRIPTOR_COUNT * SCATTERED_STRIDE
MADV_POPULATE_WRITE = 23
# The promise is 10 ms. The rest is a margin for a loaded machine.
MAX_DELAY_MS = 30


def write_table(driver, frame_index, stride):
    """Returns the address of the frame's indirect table."""
    table_address = (12 << 20) + frame_index * 4096
    first_address = FIRST_ADDRESS + frame_index * DESCRIPTOR_COUNT * stride
    data = (bytes(NET_HEADER_SIZE) + bytes.fromhex("02000000000402000000000388b6")).ljust(
        DESCRIPTOR_COUNT * SEGMENT_SIZE, b"x")
    for index in range(DESCRIPTOR_COUNT):
        address = first_address + index * stride
        driver.memory[address:address + SEGMENT_SIZE] = data[index * SEGMENT_SIZE:][:SEGMENT_SIZE]
        struct.pack_into("<QIHH", driver.memory, table_address + index * DESCRIPTOR_SIZE, address,
                         SEGMENT_SIZE, DESCRIPTOR_NEXT if index + 1 < DESCRIPTOR_COUNT else 0,
                         index + 1)
    return table_address


def run_test(is_control):
    fleet = DeviceFleet(
        2,
        [
            format_vm(1, 1), format_vm(2, 2), format_vm(3, 1, "b", "vhost-user"),
            format_vm(4, 2, "b"),
        ],
    )
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    driver = connect_driver(fleet.get_socket_path(3, 1), memory_size=MEMORY_SIZE)
    driver.memory.madvise(MADV_POPULATE_WRITE)
    table_addresses = [write_table(driver, index, SEGMENT_SIZE if is_control else SCATTERED_STRIDE)
                       for index in range(RING_SIZE)]
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    stream = DatagramStream(1, 2)
    time.sleep(0.3)
    for address in table_addresses:
        driver.send_buffer(DESCRIPTOR_COUNT * DESCRIPTOR_SIZE, DESCRIPTOR_INDIRECT, address)
    time.sleep(1)
    result = stream.finish_stream()
    if driver.count_unsent_frames() != 0:
        raise SetupError("overlayd does not read vm3's transmit ring")
    is_delayed = result["max_delay_ms"] > MAX_DELAY_MS or result["lost"] != 0
    print(f"{'BUG' if is_delayed else 'OK'}: the other tenant: {result}")
    return int(is_delayed)


run_isolated(run_test)
