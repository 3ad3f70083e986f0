#!/usr/bin/env python3
"""ST16, RS14: `vm add` on an exempt host makes a live overlayd-geneve exit with status 3.

h1 is handed over while it cannot reach the controller. With --control it can, and the edit is
refused.
"""
import time

from adopted_fleet import run_on_host
from harness import IS_CONTROL, format_mac, poll_until, run_scenario
from operator_setup import OperatorFleet, Stream


def test_exempt_peer(fleet):
    fleet.start_fleet(
        2, suffix='[[host]]\nname = "gateway"\naddress = "192.0.2.9"\nexempt = true\n')
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait")
    fleet.run_overlayctl("finalize", "--wait")
    if not IS_CONTROL:
        run_on_host(1, """nft 'table ip fault { chain output { type filter hook output priority 0;
                          tcp dport 7400 drop; }; }'""")
    process = fleet.get_host(1).start_daemon("--handover", build="overlayd-geneve")
    time.sleep(1)
    result = fleet.run_overlayctl(
        "vm", "add", "router", "--network", "tenant", "--host", "gateway", "--mac", format_mac(9),
        "--port", "adopted", check=False,
    )
    run_on_host(1, "nft flush ruleset")
    poll_until(lambda: process.poll() is not None, 10)
    stream = Stream(2, 1)
    time.sleep(1)
    counts = stream.finish_stream()
    return (process.poll() is not None or counts["lost"] != 0,
            f"vm add exited {result.returncode}; h1's exit status is {process.poll()}; {counts}")


run_scenario(test_exempt_peer, OperatorFleet)
