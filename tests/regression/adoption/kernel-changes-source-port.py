#!/usr/bin/env python3
"""An unmanaged host's flow must keep its order when its kernel changes the outer source port.

One UDP flow sends a fragmented datagram and then a small one. The kernel hashes only the small one
by its ports, and the path of the fragments is slower. With --control, both datagrams are small.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario
from datagram_order import OrderTest, build_fragments


def check_order(fleet, is_control):
    test = OrderTest(fleet, is_sender_adopted=False)
    return test.check_flows(
        lambda port: build_fragments(port, 0, is_split=not is_control),
        lambda port: build_fragments(port, 1, is_split=False))


run_scenario(check_order, AdoptionFleet)
