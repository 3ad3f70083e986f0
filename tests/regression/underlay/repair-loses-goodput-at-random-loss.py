#!/usr/bin/env python3
"""With loss_repair, cubic must keep 80% of the goodput that PREVIOUS_RELEASE has at 1% random loss.

One stream is paced to 200 Mbit/s, at round trips of 0 and 4 ms. The two systems alternate, and the
medians of three runs count. With --control, the link loses nothing.
"""

import statistics
import sys

from underlay_fleet import Underlay, run_in_namespaces
from workloads import Cell, run_cell

MIN_GOODPUT_RATIO = 0.8
RUN_COUNT = 3
SYSTEMS = ("0.4.0", "loss_repair")


def compare_goodput():
    underlay = Underlay(dict.fromkeys(SYSTEMS, 2))
    has_bug = False
    for round_trip_ms in (0, 4):
        cell = Cell(
            round_trip_ms=round_trip_ms, loss_percent=0 if "--control" in sys.argv else 1,
            stream_count=1, pacing_mbit=200
        )
        runs = [
            [run_cell(underlay, system, cell)["mbit"] for system in SYSTEMS]
            for _ in range(RUN_COUNT)
        ]
        previous_mbit, current_mbit = map(statistics.median, zip(*runs))
        is_too_low = current_mbit < MIN_GOODPUT_RATIO * previous_mbit
        print(f"{'BUG' if is_too_low else 'OK'}: at {round_trip_ms} ms, loss_repair has "
              f"{current_mbit:.0f} Mbit/s and release 0.4.0 {previous_mbit:.0f} Mbit/s")
        has_bug |= is_too_low
    return has_bug


run_in_namespaces(compare_goodput)
