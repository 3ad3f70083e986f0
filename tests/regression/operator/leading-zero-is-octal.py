#!/usr/bin/env python3
"""CL1: `network add --vni 010042` exits 0 and creates VNI 4130. --control omits the leading
zero."""
import json

from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet


def test_leading_zero(fleet):
    fleet.start_fleet(1)
    argument = "10042" if IS_CONTROL else "010042"
    result = fleet.run_overlayctl("network", "add", "shop", "--vni", argument, check=False)
    if result.returncode == 2 and not IS_CONTROL:
        return False, f"--vni {argument} is refused"
    networks = json.loads(fleet.run_overlayctl("export", "--json").output)["network"]
    vni = next(network["vni"] for network in networks if network["name"] == "shop")
    return vni != 10042, f"--vni {argument} printed {result.output.strip()!r} and stored VNI {vni}"


run_scenario(test_leading_zero, OperatorFleet)
