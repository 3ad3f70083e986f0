#!/usr/bin/env python3
"""A tenant's UDP overload must not delay another tenant by much more than the underlay's queue.

16 UDP flows send 300 Mbit/s into a 200 Mbit/s tbf with a bfifo of 50 ms.
With --control, the hosts are at stage `expanded` and send no sequence numbers.
"""

from regression_check import run_check
from workloads import Cell

MAX_P99_MS = 200  # four times the queue, which allows for one retransmission


def judge_result(result):
    return result["quiet_p99_ms"] > MAX_P99_MS, (
        f"the quiet tenant's p99 is {result['quiet_p99_ms']:.0f} ms (limit {MAX_P99_MS} ms), its "
        f"median {result['quiet_p50_ms']:.0f} ms, "
        f"its maximum {result['quiet_max_ms']:.0f} ms and its loss "
        f"{result['quiet_loss_percent']:.1f}%"
    )


run_check(Cell(rate_mbit=200, queue_ms=50, flood_mbit=300, seconds=6), judge_result)
