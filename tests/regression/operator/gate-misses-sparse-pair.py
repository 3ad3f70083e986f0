#!/usr/bin/env python3
"""ST12: a pair that loses every frame never fails the gate if it sends one frame in 10 s.

--control sends 20 frames a second.
"""
import time

from adopted_fleet import run_on_host
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet, Stream


def test_unreachable_gate(fleet):
    fleet.start_fleet(3)
    fleet.run_overlayctl("rollout", "start", "--canary-hosts", "h1,h2", "--bake", "35s")
    run_on_host(2, """nft 'table ip fault { chain input { type filter hook input priority 0;
                      udp dport { 4789, 6081 } drop; }; }'""")
    stream = Stream(1, 2, frame_rate=20 if IS_CONTROL else 0.1)
    deadline = time.monotonic() + 45
    while True:
        rollout = fleet.get_status()["rollout"]
        if rollout["state"] != "running" or rollout["wave_number"] > 1:
            break
        if time.monotonic() > deadline:
            break
        time.sleep(0.5)
    return (rollout["wave_number"] > 1,
            f"{len(stream.deliveries)} of {len(stream.send_times)} frames arrived; the rollout is "
            f"{rollout['state']} in wave {rollout['wave_number']}")


run_scenario(test_unreachable_gate, OperatorFleet)
