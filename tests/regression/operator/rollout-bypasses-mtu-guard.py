#!/usr/bin/env python3
"""CL9: tags that are set during a rollout lower a VM's MTU without --accept-mtu-reduction.

With --control the same tags are set on a host that has had its wave, which is refused.
"""
import time

from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet, Stream


def test_mtu_guard(fleet):
    fleet.start_fleet(2)
    fleet.run_overlayctl("rollout", "start", "--canary-hosts", "h1", "--bake", "5s")
    source, destination = (1, 2) if IS_CONTROL else (2, 1)
    tags = ",".join(map(str, range(1, 16)))
    result = fleet.run_overlayctl("vm", "set-tags", f"vm{source}", tags, "--wait", check=False)
    stream = Stream(source, destination, frame_rate=20, ip_size=1500)
    deadline = time.monotonic() + 20
    while fleet.get_status()["rollout"]["state"] == "running" and time.monotonic() < deadline:
        time.sleep(0.3)
    counts = stream.finish_stream()
    return (counts["signalled"] != 0,
            f"vm set-tags exited {result.returncode}, the rollout is "
            f"{fleet.get_status()['rollout']['state']}; 1,500-byte packets: {counts}")


run_scenario(test_mtu_guard, OperatorFleet)
