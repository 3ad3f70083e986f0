#!/usr/bin/env python3
"""A pair must keep forwarding while some of its 16 source ports work in each direction. A pair
has 2 or 4 equal-cost paths each way, selected by the source port, and all but one discard every
packet. Each sender gets another combination of working paths. With --control all return paths
work."""
import itertools
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, run_scenario

FAULT_DURATION = 15
# (path_count, working forward path, working return path)
CASES = [
    (path_count, *paths)
    for path_count in (2, 2, 4)
    for paths in itertools.product(range(path_count), repeat=2)
]


def test_route_search(fleet, is_control):
    receiver = fleet.add_next_host()
    senders = [fleet.add_next_host() for _ in CASES]
    pairs = [(fleet.add_vm(host, host.name), fleet.add_vm(receiver, host.name)) for host in senders]
    fleet.start_fleet("legacy")
    streams = [UdpFrameStream(*pair, rate=50) for pair in pairs]
    time.sleep(1)
    rules = []
    for host, (path_count, forward_path, return_path) in zip(senders, CASES):
        rules.append(f"ip saddr {host.address} udp sport & {path_count - 1} != {forward_path} drop")
        if not is_control:
            rules.append(
                f"ip daddr {host.address} udp sport & {path_count - 1} != {return_path} drop"
            )
    fleet.underlay.set_rules(*rules)
    time.sleep(FAULT_DURATION)
    print(fleet.run_overlayctl("status").stdout)
    for stream in streams:
        stream.is_sending = False
    time.sleep(2)
    losses = []
    for host, case, stream in zip(senders, CASES, streams):
        counts = stream.finish_stream(0)
        if counts["lost"]:
            print(host.name, case, counts)
            losses.append(
                f"{counts['lost']}/{counts['sent']} with {16 // case[0]} of 16 ports working"
            )
    return bool(losses), f"{len(losses)} of {len(pairs)} connected pairs lost frames: {losses}"


run_scenario(test_route_search, CoreFleet)
