#!/usr/bin/env python3
"""One cubic stream must fill a link that it has to itself.

The link is a 200 Mbit/s tbf with a pfifo of 64 packets, on which kernel VXLAN carries 183 Mbit/s.
With --control, the hosts are at stage `expanded` and send no sequence numbers.
"""

from regression_check import run_check
from workloads import Cell

MIN_GOODPUT_MBIT = 170


def judge_result(result):
    return result["mbit"] < MIN_GOODPUT_MBIT, (
        f"goodput is {result['mbit']:.0f} Mbit/s, expected at least {MIN_GOODPUT_MBIT}; cwnd is "
        f"{result['cwnd_kib']:.0f} KiB"
    )


run_check(Cell(rate_mbit=200, queue_packets=64, stream_count=1, seconds=8), judge_result)
