#!/usr/bin/env python3
"""ST11: if --canary-hosts names an unmanaged host, the first wave is a whole rack.

--control names a managed host.
"""
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet


def test_canary(fleet):
    fleet.start_fleet(4, suffix='[[host]]\nname = "h9"\naddress = "192.0.2.9"\nmanaged = false\n')
    result = fleet.run_overlayctl(
        "rollout", "start", "--by-rack", "--bake", "24h", "--canary-hosts",
        "h1" if IS_CONTROL else "h9", check=False,
    )
    names = [host["name"] for host in fleet.get_status()["hosts"]
             if host["is_managed"] and host["target"] == "switched"]
    return (len(names) > 1, f"rollout start exited {result.returncode}: "
            f"{result.output.strip()!r}; the first wave switches {names}")


run_scenario(test_canary, OperatorFleet)
