#!/usr/bin/env python3
"""CL1: an empty argument, as from an unset shell variable, changes the fleet.

--control passes malformed values that are not empty.
"""
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet


def test_empty_arguments(fleet):
    fleet.start_fleet(3)
    fleet.run_overlayctl("host", "add", "gateway", "--address", "192.0.2.9", "--exempt")
    fleet.run_overlayctl("network", "set", "tenant", "--omit-tags-to-fit", "true")
    findings = []
    for command in ("rollout start --bake 1h --dry-run --canary", "stage switched --rack",
                    "host set gateway --exempt", "network set tenant --omit-tags-to-fit"):
        result = fleet.run_overlayctl(*command.split(), "typo" if IS_CONTROL else "", check=False)
        if result.returncode != 2:
            findings.append(f'{command} "" exited {result.returncode}: {result.output.strip()}')
    return bool(findings), "\n".join(findings) or "every command exited 2"


run_scenario(test_empty_arguments, OperatorFleet)
