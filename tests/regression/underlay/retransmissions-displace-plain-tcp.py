#!/usr/bin/env python3
"""Four plain cubic streams must get at least a third of a link shared with four of a tenant.

The link has 200 Mbit/s, a round trip of 4 ms and a drop-tail queue of 4 ms.
With --control, the hosts are at stage `expanded` and send no sequence numbers.
"""

from regression_check import run_check
from workloads import Cell

MIN_SHARE = 1 / 3


def judge_result(result):
    share = result["competitor_mbit"] / (result["competitor_mbit"] + result["mbit"])
    return share < MIN_SHARE, (
        f"plain TCP gets {result['competitor_mbit']:.0f} Mbit/s and the tenant "
        f"{result['mbit']:.0f} Mbit/s: "
        f"a share of {share:.0%}, expected at least {MIN_SHARE:.0%}"
    )


run_check(
    Cell(
        rate_mbit=200, queue_ms=4, round_trip_ms=4, stream_count=4, competitor="plain", seconds=10
    ),
    judge_result
)
