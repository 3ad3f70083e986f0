#!/usr/bin/env python3
"""The output of `nft list ruleset` on an adopted host must load after a guest has stopped.

With --control, the guest keeps running.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery


def check_reload(fleet, is_control):
    first, second = fleet.create_guests(1, 1)
    host = first.host
    fleet.apply_guests(first, second)
    fleet.adopt_hosts(host)
    wait_for_delivery(first, second)
    ruleset = host.run_shell("nft list ruleset")
    if not is_control:
        second.stop_guest()
    result = host.run_command("nft", "-f", "-", input_text="flush ruleset\n" + ruleset, check=False)
    return result.returncode != 0, f"nft exited {result.returncode}: {result.stderr[:200]!r}"


run_scenario(check_reload, AdoptionFleet)
