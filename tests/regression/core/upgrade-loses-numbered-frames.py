#!/usr/bin/env python3
"""A handover from PREVIOUS_RELEASE must keep the gaps of that release's sequence numbers.

That release numbers frames in reserved header bits. At a round trip of 300 ms, the underlay drops
every tenth original, so that gaps are always open, and one host of the pair is replaced. Every
other frame must arrive once and in order. A replaced receiver must also deliver the frames of the
gaps that it inherits. Afterwards no packet of the pair may have a reserved bit set.
With --control, the successor is PREVIOUS_RELEASE too."""
import os
import re
import time
from pathlib import Path

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario, run_shell
from reply_delay import delay_replies

REPLY_DELAY = 0.3
# The old process forwards until at most this long before its exit is seen.
EXIT_DELAY = 0.1
SMALL_SIZE, DROPPED_SIZE = 100, 300
PREVIOUS_BUILD = Path(os.environ["PREVIOUS_RELEASE"]).resolve() / "overlayd"
TUNNEL_MATCH = "udp dport { 4789, 6081 }"
# A tenant packet without the flag of that release's retransmissions.
ORIGINAL_MATCH = f"{TUNNEL_MATCH} @th,96,24 != 0xffffff @th,74,1 0"


def count_matched_packets():
    rules = run_shell("nft list table ip underlay")
    return sum(map(int, re.findall(r"counter packets (\d+)", rules)))


def replace_host(fleet, vms, host, build):
    """Returns the problems of one handover."""
    for other in fleet.hosts:
        other.kill_daemon()
        other.start_daemon(build=PREVIOUS_BUILD)
    stream = UdpFrameStream(
        *vms, rate=500, flow_count=4, ip_sizes=(SMALL_SIZE,) * 9 + (DROPPED_SIZE,)
    )
    time.sleep(5)
    fleet.underlay.set_rules(f"iif r1 {ORIGINAL_MATCH} meta length > {DROPPED_SIZE} counter drop")
    time.sleep(1)
    if host.attempt_handover(timeout_s=40, build=build) != 0:
        raise SetupError(f"the handover of {host.name} failed")
    repaired_until = time.monotonic() - EXIT_DELAY if host is vms[1].host else 0
    if count_matched_packets() == 0:
        raise SetupError("the underlay dropped no frame")
    fleet.underlay.set_rules()
    time.sleep(2)
    fleet.underlay.set_rules(f"{TUNNEL_MATCH} @th,74,6 != 0 counter",
                             f"{TUNNEL_MATCH} @th,120,8 != 0 counter")
    time.sleep(1)
    counts = stream.finish_stream()
    print(f"{host.name} was replaced: {counts}")
    problems = [f"{counts[key]} {key}" for key in ("repeated", "reordered") if counts[key]]
    if lost_numbers := [number for number in stream.lost if stream.get_size(number) == SMALL_SIZE
                        or stream.send_times[number] < repaired_until]:
        problems.append(f"{len(lost_numbers)} lost")
    if build != PREVIOUS_BUILD and count_matched_packets():
        problems.append("reserved bits")
    return problems


def test_upgrade(fleet, is_control):
    vms = fleet.add_vm(fleet.add_next_host()), fleet.add_vm(fleet.add_next_host())
    fleet.start_fleet()
    delay_replies(REPLY_DELAY)
    problems = []
    for stage in ("expanded", "switched"):
        fleet.set_stage(stage)
        for host in fleet.hosts:
            build = PREVIOUS_BUILD if is_control else "overlayd"
            problems += [f"{host.name} at {stage}: {problem}"
                         for problem in replace_host(fleet, vms, host, build)]
    return bool(problems), "; ".join(problems) or "no handover lost or repeated a frame"


run_scenario(test_upgrade, CoreFleet)
