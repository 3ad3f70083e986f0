#!/usr/bin/env python3
"""A tenant's TCP must not delay another tenant by much more than the underlay's queue does.

Eight cubic streams fill a 200 Mbit/s tbf with a pfifo of 256 packets, which holds 16 ms.
With --control, the hosts are at stage `expanded` and send no sequence numbers.
"""

from regression_check import run_check
from workloads import Cell

MAX_P99_MS = 64  # four times the queue, which allows for one retransmission


def judge_result(result):
    return result["quiet_p99_ms"] > MAX_P99_MS, (
        f"the quiet tenant's p99 is {result['quiet_p99_ms']:.0f} ms (limit {MAX_P99_MS} ms) and "
        "its maximum "
        f"{result['quiet_max_ms']:.0f} ms; TCP has {result['mbit']:.0f} Mbit/s and a cwnd of "
        f"{result['cwnd_kib']:.0f} KiB"
    )


run_check(Cell(rate_mbit=200, queue_packets=256, stream_count=8, seconds=6), judge_result)
