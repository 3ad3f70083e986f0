#!/usr/bin/env python3
"""CL6, FA5: `vm set --rate-limit-mbit --wait` exits 0 for a VM on a 0.2.0 host, which enforces
no limit.

--control runs the current release on the hosts. Needs $PREVIOUS_RELEASE.
"""
import time

from operator_fleet import CURRENT_RELEASE, IS_CONTROL, PREVIOUS_RELEASE, Stream, run_test

SEND_SECONDS = 5
IP_SIZE = 1000


def test_rate_limit(fleet):
    fleet.start_fleet(
        2,
        release=CURRENT_RELEASE if IS_CONTROL else PREVIOUS_RELEASE,
        controller_release=CURRENT_RELEASE,
    )
    result = fleet.run_ctl(
        "vm", "set", "vm1", "--rate-limit-mbit", "1", "--wait", "--timeout", "10", check=False
    )
    if result.returncode != 0 or "warning" in result.stdout.lower():
        return False, f"the command reports the problem: {result.stdout.strip()}"
    stream = Stream(1, 2, frame_rate=2000, ip_size=IP_SIZE)
    time.sleep(SEND_SECONDS)
    counts = stream.finish_stream()
    rate_mbit = (counts["sent"] - counts["lost"]) * IP_SIZE * 8 / SEND_SECONDS / 1e6
    return rate_mbit > 2, (
        f"vm set exited 0 with {result.stdout.strip()!r}; "
        f"{rate_mbit:.1f} Mbit/s passed a limit of 1 "
        f"({counts['lost']} of {counts['sent']} frames dropped)"
    )


run_test(test_rate_limit)
