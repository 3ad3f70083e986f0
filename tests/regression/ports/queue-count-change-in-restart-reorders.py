#!/usr/bin/env python3
"""A flow must keep its order when its guest changes the queue count during a restart of overlayd.

vm1 has four queue pairs, and its flow uses the highest enabled one. While overlayd is down and the
device keeper answers, it sends 10 frames, lowers the count to 1, sends 10, raises it to 4 again and
sends 10. With --control it makes the same changes while overlayd runs.
"""

import struct
import time

from harness import SetupError, VirtioDriver, make_mac, poll_until, run_scenario
from harness.port_guest import build_udp_packet
from offload_driver import OffloadDriver
from ports_setup import PortFleet, format_vm

PAIR_COUNTS = (4, 1, 4)
BURST_SIZE = 10
# The keeper has a connection within a second after its last request.
CHECKPOINT_DELAY_S = 2.5


def build_frame(number):
    return make_mac(2) + make_mac(1) + build_udp_packet(bytes([10, 0, 0, 1]), bytes([10, 0, 0, 2]),
                                                        1000, struct.pack("!I", number), 100)


def run_test(fleet, is_control):
    first, second = fleet.create_port_hosts(2)
    fleet.declare_vms([format_vm(1, 1), format_vm(2, 2)])
    fleet.start_daemons()
    sender = OffloadDriver(0, max(PAIR_COUNTS)).offer_receive_buffers().connect_backend(
        first.get_socket_path("vm1"))
    receiver = VirtioDriver().connect_backend(second.get_socket_path("vm2"))
    time.sleep(CHECKPOINT_DELAY_S)
    if not is_control:
        first.stop_daemon()
    for index, pair_count in enumerate(PAIR_COUNTS):
        sender.set_pair_count(pair_count)
        sender.query_backend()
        for number in range(index * BURST_SIZE, (index + 1) * BURST_SIZE):
            sender.try_send_packet(pair_count - 1, build_frame(number))
        time.sleep(0.2)
    if not is_control:
        first.start_daemon()
    numbers, expected_count = [], len(PAIR_COUNTS) * BURST_SIZE

    def has_all_frames():
        numbers.extend(struct.unpack_from("!I", frame, 42)[0]
                       for frame in receiver.receive_frames())
        return len(numbers) >= expected_count

    if not poll_until(has_all_frames, 10):
        raise SetupError(f"vm2 has received only {numbers}")
    return numbers != sorted(numbers), f"vm2 has received the frames in the order {numbers}"


run_scenario(run_test, PortFleet)
