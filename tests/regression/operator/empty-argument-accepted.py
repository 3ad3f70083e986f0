#!/usr/bin/env python3
"""CL1: an empty argument, as from an unset shell variable, changes the fleet.

--control passes malformed values that are not empty.
"""
from operator_fleet import IS_CONTROL, run_test


def test_empty_arguments(fleet):
    fleet.start_fleet(3)
    fleet.run_ctl("host", "add", "gateway", "--address", "10.77.0.9", "--exempt")
    fleet.run_ctl("network", "set", "tenant", "--omit-tags-to-fit", "true")
    findings = []
    for command in ("rollout start --bake 1h --dry-run --canary", "stage switched --rack",
                    "host set gateway --exempt", "network set tenant --omit-tags-to-fit"):
        result = fleet.run_ctl(*command.split(), "typo" if IS_CONTROL else "", check=False)
        if result.returncode != 2:
            findings.append(f'{command} "" exited {result.returncode}: {result.stdout.strip()}')
    return bool(findings), "\n".join(findings) or "every command exited 2"


run_test(test_empty_arguments)
