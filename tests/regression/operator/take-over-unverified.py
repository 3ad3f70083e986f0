#!/usr/bin/env python3
"""AD1: `take-over` exits 0 although overlayd cannot exchange a frame with its peers.

The host's copy of control.key predates a rotation. With --firewall, the key is current and the
host's firewall permits only UDP 4789. --control has neither.
"""
import sys
import time

from adopted_fleet import get_guest, run_adopt, run_on_host, start_kernel_fleet
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet, Stream


def test_take_over(fleet):
    start_kernel_fleet(fleet, 2)
    if not IS_CONTROL and "--firewall" in sys.argv:
        run_on_host(1, """nft 'table ip host { chain input { type filter hook input priority 0;
                          udp dport != 4789 drop; }; }'""")
    elif not IS_CONTROL:
        (fleet.directory / "h2/host/control.key").write_text("5a" * 32 + "\n")
    fleet.get_host(2).start_daemon()
    run_adopt(fleet, 2, "take-over")
    fleet.get_host(1).start_daemon()
    streams = [Stream(get_guest(1), get_guest(2)), Stream(get_guest(2), get_guest(1))]
    time.sleep(0.5)
    result = run_adopt(fleet, 1, "take-over", check=False)
    time.sleep(2)
    for stream in streams:
        stream.is_sending = False
    counts = [stream.finish_stream(7) for stream in streams]
    return (any(count["lost"] for count in counts),
            f"take-over exited {result.returncode}: {result.output.strip()!r}; {counts}")


run_scenario(test_take_over, OperatorFleet)
