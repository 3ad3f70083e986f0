#!/usr/bin/env python3
"""The ruleset of an adopted host must load before any of its devices exists, as at a boot.

It runs on Debian's kernel, which refuses a chain for a missing device. With --control, it loads on
the host itself.
"""

from adoption_setup import AdoptionFleet
from harness import Namespace, run_scenario, wait_for_delivery
from debian_kernel import run_on_debian_kernel
from device_keeper import wait_for_mirror


def check_reload(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    host = guests[0].host
    fleet.apply_guests(*guests)
    host.start_daemon()
    host.run_adopt("take-over", "--clsact")
    wait_for_delivery(*guests)
    wait_for_mirror(host)
    ruleset = "flush ruleset\n" + host.run_shell("nft list ruleset")
    namespace = host if is_control else Namespace(fleet, "rebooted")
    result = namespace.run_command("nft", "-f", "-", input_text=ruleset, check=False)
    return result.returncode != 0, f"nft exited {result.returncode}: {result.stderr[:300]!r}"


run_on_debian_kernel()
run_scenario(check_reload, AdoptionFleet)
