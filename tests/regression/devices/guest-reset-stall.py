#!/usr/bin/env python3
"""A reset of one guest's device must not delay another tenant's frames.

vm3 has 3 GiB and has sent one frame from each 64 KiB of it. Its front end then repeats
SET_MEM_TABLE, as QEMU does at each driver reload, reboot and resume. --control omits that request.
"""

import mmap
import time

from devices_setup import DatagramStream, DeviceFleet, connect_driver, count_ping_replies, format_vm
from harness import SetupError, run_isolated
from harness.vhost_user import NET_HEADER_SIZE

MEMORY_SIZE = 3 << 30
MADV_POPULATE_WRITE = 23
# The promise is 10 ms. The rest is a margin for a loaded machine.
MAX_DELAY_MS = 40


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
    frame = bytes.fromhex("02000000000402000000000388b6").ljust(100, b"x")
    deadline = time.monotonic() + 60
    for address in range(16 << 20, MEMORY_SIZE, 16 * mmap.PAGESIZE):
        while driver.count_unsent_frames() > 64:
            if time.monotonic() > deadline:
                raise SetupError("overlayd does not read vm3's transmit ring")
        driver.memory[address + NET_HEADER_SIZE:address + NET_HEADER_SIZE + len(frame)] = frame
        driver.send_buffer(NET_HEADER_SIZE + len(frame), address=address)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    stream = DatagramStream(1, 2)
    time.sleep(0.3)
    if not is_control:
        driver.send_memory_table()
    time.sleep(1)
    result = stream.finish_stream()
    is_delayed = result["max_delay_ms"] > MAX_DELAY_MS or result["lost"] != 0
    print(f"{'BUG' if is_delayed else 'OK'}: the other tenant: {result}")
    return int(is_delayed)


run_isolated(run_test)
