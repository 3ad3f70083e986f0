#!/usr/bin/env python3
"""After an outage, one tenant's backlog must not cost other tenants their later frames.

A UDP tenant sends 160 Mbit/s over a 200 Mbit/s link with a queue of 256 packets, which drops
everything for 3 s. A quiet tenant of the same hosts and one of two kernel VXLAN hosts each send
1,000 probes/s.
With --control, the UDP tenant is idle.
"""

from dataclasses import replace

from regression_check import run_check
from workloads import Cell

MAX_LOST_COUNT = 20
CELL = Cell(
    rate_mbit=200, queue_packets=256, flood_mbit=160, has_bystander=True, fault="blackout 3000",
    seconds=9
)


def judge_result(result):
    lost_count = max(result["quiet_lost_after_heal"], result["bystander_lost_after_heal"])
    return lost_count > MAX_LOST_COUNT, (
        "of the probes sent after the outage, the quiet tenant lost "
        f"{result['quiet_lost_after_heal']} and the kernel VXLAN tenant "
        f"{result['bystander_lost_after_heal']} (limit {MAX_LOST_COUNT}); the quiet tenant's "
        f"slowest took {result['quiet_max_after_heal_ms']:.0f} ms; the sender's peak was "
        f"{result['peak_mbit']:.0f} Mbit/s")


run_check(CELL, judge_result, control_cell=replace(CELL, flood_mbit=0))
