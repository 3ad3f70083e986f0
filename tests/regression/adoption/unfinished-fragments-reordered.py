#!/usr/bin/env python3
"""A datagram's last fragment must follow its first, however many others are unfinished meanwhile.

The first fragments of 128 other datagrams lie between them, and the flow's next datagram follows
the last fragment. With --control, those of 100 do.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from datagram_order import OrderTest, build_fragments


def check_order(fleet, is_control):
    def build_first_frames(port):
        first, last = build_fragments(port, 0, is_split=True)
        return [first, *(build_fragments(port + 1000, 2 + index, is_split=True)[0]
                         for index in range(100 if is_control else 128)), last]

    test = OrderTest(fleet, is_sender_adopted=True)
    return test.check_flows(build_first_frames,
                            lambda port: build_fragments(port, 1, is_split=False))


run_scenario(check_order, AdoptionFleet)
