#!/usr/bin/env python3
"""Without loss_repair, 1% random loss must not delay the frames that the underlay delivers.

A quiet tenant sends 1,000 UDP probes/s beside one cubic stream that is paced to 200 Mbit/s. A lost
probe is not repeated and has no round trip. The median of three runs' p99 counts, and kernel VXLAN
runs alternately for comparison. With --control, the link loses nothing.
"""

import statistics
import sys

from underlay_fleet import SetupError, Underlay, run_in_namespaces
from workloads import Cell, run_cell

MAX_ADDED_DELAY_MS = 20
MAX_PROBE_LOSS_PERCENT = 5
RUN_COUNT = 3
SYSTEMS = ("kernel", "current")


def measure_p99_ms(underlay, system, cell):
    result = run_cell(underlay, system, cell)
    print(f"{system}: p99 {result['quiet_p99_ms']:.1f} ms, maximum {result['quiet_max_ms']:.1f} "
          f"ms, loss {result['quiet_loss_percent']:.1f}%, counters {result['daemon_counters']}")
    if result["quiet_loss_percent"] > MAX_PROBE_LOSS_PERCENT:
        raise SetupError(f"{system} lost over {MAX_PROBE_LOSS_PERCENT}% of the probes")
    return result["quiet_p99_ms"]


def compare_delays():
    underlay = Underlay(dict.fromkeys(SYSTEMS, 2))
    cell = Cell(loss_percent=0 if "--control" in sys.argv else 1, stream_count=1, pacing_mbit=200)
    runs = [
        [measure_p99_ms(underlay, system, cell) for system in SYSTEMS] for _ in range(RUN_COUNT)
    ]
    kernel_p99_ms, current_p99_ms = map(statistics.median, zip(*runs))
    has_bug = current_p99_ms > kernel_p99_ms + MAX_ADDED_DELAY_MS
    print(f"{'BUG' if has_bug else 'OK'}: at {cell.loss_percent}% loss, the quiet tenant's p99 is "
          f"{current_p99_ms:.1f} ms, and {kernel_p99_ms:.1f} ms with kernel VXLAN")
    return has_bug


run_in_namespaces(compare_delays)
