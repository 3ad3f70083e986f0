#!/usr/bin/env python3
"""A datagram's last fragment must follow its first, however many datagrams lie between them.

64 other datagrams lie between them, and the flow's next datagram follows the last fragment. With
--control, 8 lie between them.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from datagram_order import OrderTest, build_fragments


def check_order(fleet, is_control):
    def build_first_frames(port):
        first, last = build_fragments(port, 0, is_split=True)
        return [first, *(frame for index in range(8 if is_control else 64)
                         for frame in build_fragments(port + 1000, 2 + index, is_split=True)), last]

    test = OrderTest(fleet, is_sender_adopted=True)
    return test.check_flows(build_first_frames,
                            lambda port: build_fragments(port, 1, is_split=False))


run_scenario(check_order, AdoptionFleet)
