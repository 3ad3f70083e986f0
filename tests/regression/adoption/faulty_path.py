"""Sends a flow between two adopted hosts over a path that drops or duplicates one of its frames."""

import socket
import struct
import time

from adoption_setup import ETHER_TYPE
from harness import SetupError, parse_mac, wait_for_delivery
from delay_line import DelayLine

FRAME_COUNT = 100
FAULTY_NUMBER = 50


def check_flow(fleet, copy_counts, receiver_build=None, has_loss_repair=False):
    """Returns (has_bug, finding) for a flow in Geneve.

    The path delivers `copy_counts[i]` copies of transmission `i` of frame FAULTY_NUMBER, and one
    copy of every other packet.
    """
    sender, receiver = fleet.create_guests(1, 2)
    remaining_counts = list(copy_counts)
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    link.bind((f"{receiver.host.name}-eth0", 0))
    pattern = parse_mac(sender.mac) + ETHER_TYPE + struct.pack("!I", FAULTY_NUMBER)

    def get_delay_s(packet):
        if not remaining_counts or pattern not in packet:
            return 0
        for _ in range(remaining_counts.pop(0)):
            link.send(packet)
        return None

    fleet.apply_guests(sender, receiver)
    if has_loss_repair:
        fleet.run_overlayctl("network", "set", "vni-100", "--loss-repair", "true")
    DelayLine(sender.host, receiver.host, get_delay_s)
    fleet.adopt_hosts(*fleet.hosts)
    if receiver_build:
        receiver.host.stop_daemon()
        receiver.host.start_daemon(build=receiver_build)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait", "--accept-mtu-reduction")
    wait_for_delivery(sender, receiver)
    # The pause precedes the burst, so that no marker can find a loss before the next frame.
    for numbers in (range(FAULTY_NUMBER - 1), range(FAULTY_NUMBER - 1, FRAME_COUNT)):
        for number in numbers:
            sender.send_frame(receiver.mac, number)
        time.sleep(1.5)
    if remaining_counts:
        raise SetupError(f"the path saw {len(copy_counts) - len(remaining_counts)} transmissions "
                         f"of frame {FAULTY_NUMBER}, expected {len(copy_counts)}")
    numbers = receiver.read_sequence_numbers()
    return numbers != list(range(FRAME_COUNT)), (
        f"{len(numbers)} frames arrived for {FRAME_COUNT} sent, "
        f"with {numbers.count(FAULTY_NUMBER)} copies of frame {FAULTY_NUMBER}")
