#!/usr/bin/env python3
"""One guest's receive buffers must not delay another tenant's frames.

vm3 has 32 queue pairs of 1,024 entries, which are QEMU's limits. Each of its receive buffers is a
valid indirect chain of 1,024 descriptors of 2 bytes, each in another page of the guest's memory.
vm4, in the same network, sends it one batch of 64 ordinary frames. vm1 and vm2 are another tenant.
--control puts each buffer's descriptors next to each other.
"""

import statistics
import time

from harness import SetupError, VirtioDriver, make_mac, run_scenario, wait_until
from harness.port_guest import build_udp_packet
from offload_driver import (DESCRIPTOR, DESCRIPTOR_INDIRECT, DESCRIPTOR_NEXT, DESCRIPTOR_WRITE,
                            OffloadDriver)
from ports_setup import DelayStream, PortFleet, format_vm, wait_for_ping

PAIR_COUNT, RING_SIZE = 32, 1024
DESCRIPTOR_COUNT, SEGMENT_SIZE, PAGE_SIZE = 1024, 2, 4096
TABLE_SIZE = DESCRIPTOR_COUNT * DESCRIPTOR.size
QUEUE_MEMORY_SIZE = TABLE_SIZE + DESCRIPTOR_COUNT * PAGE_SIZE
FRAME_COUNT, IP_SIZE, ROUND_COUNT = 64, 1500, 7
# The promise is 10 ms. The rest is a margin for a loaded machine.
MAX_DELAY_MS = 30


def offer_buffers(driver, first_address, stride):
    """All buffers of a queue use one table."""
    for queue_index, ring in enumerate(driver.receive_rings):
        table_address = first_address + queue_index * QUEUE_MEMORY_SIZE
        for index in range(DESCRIPTOR_COUNT):
            flags = DESCRIPTOR_WRITE | (DESCRIPTOR_NEXT if index + 1 < DESCRIPTOR_COUNT else 0)
            DESCRIPTOR.pack_into(driver.memory, table_address + index * DESCRIPTOR.size,
                                 table_address + TABLE_SIZE + index * stride, SEGMENT_SIZE, flags,
                                 index + 1)
        for index in range(ring.size):
            ring.write_descriptor(index, table_address, TABLE_SIZE, DESCRIPTOR_INDIRECT)
        ring.publish_position(ring.size)


def select_source_ports():
    """Returns ports whose flows take the receive queues in turn, by the hash of
    wire/flow_hash.h."""

    def get_queue_index(port):
        value = (0x0A000004_0A000003 + ((port << 16 | 9) << 8 | 17) * 0xC2B2AE3D27D4EB4F) % 2**64
        value = value * 0x9E3779B97F4A7C15 % 2**64
        return ((value ^ value >> 32) * 0xD6E8FEB86659FD93 % 2**64 >> 32) * PAIR_COUNT >> 32

    ports_by_queue = {get_queue_index(port): port for port in range(1000, 2000)}
    return [ports_by_queue[index % PAIR_COUNT] for index in range(FRAME_COUNT)]


def build_frame(source_port):
    return make_mac(3) + make_mac(4) + build_udp_packet(bytes([10, 0, 0, 4]), bytes([10, 0, 0, 3]),
                                                        source_port, b"", IP_SIZE)


def count_received_frames(driver):
    return sum(ring.get_used_position() for ring in driver.receive_rings)


def run_test(fleet, is_control):
    first, second = fleet.create_port_hosts(2)
    fleet.declare_vms([format_vm(1, 1, port="tap"), format_vm(2, 2, port="tap"),
                       format_vm(3, 1, "b"), format_vm(4, 1, "b")])
    fleet.start_daemons()
    fleet.attach_namespace(1, first)
    fleet.attach_namespace(2, second)
    driver = OffloadDriver(0, PAIR_COUNT, RING_SIZE,
                           extra_memory_size=ROUND_COUNT * PAIR_COUNT * QUEUE_MEMORY_SIZE)
    driver.connect_backend(first.get_socket_path("vm3"))
    sender = VirtioDriver().connect_backend(first.get_socket_path("vm4"))
    wait_for_ping(1, 2)
    delays_ms = []
    for round_index in range(ROUND_COUNT):
        offer_buffers(driver, driver.extra_address + round_index * PAIR_COUNT * QUEUE_MEMORY_SIZE,
                      SEGMENT_SIZE if is_control else PAGE_SIZE)
        earlier_count = count_received_frames(driver)
        for port in select_source_ports():
            sender.queue_frame(build_frame(port))
        stream = DelayStream(1, 2)
        time.sleep(0.2)
        sender.flush_frames()
        wait_until(lambda: count_received_frames(driver) >= earlier_count + FRAME_COUNT,
                   "vm3 has received the frames")
        time.sleep(0.2)
        result = stream.finish_stream(0.2)
        if result["lost"]:
            raise SetupError(f"the other tenant has lost frames: {result}")
        delays_ms.append(result["max_delay_ms"])
    return (statistics.median(delays_ms) > MAX_DELAY_MS,
            f"the other tenant's longest delay in each round, in ms: {delays_ms}")


run_scenario(run_test, PortFleet)
