#!/usr/bin/env python3
"""The ruleset of a host with a `tap` port must load before that device exists, as at a boot.

It runs on Debian's kernel, which refuses a chain for a missing device. With --control, the VM has a
vhost-user port.
"""

from adoption_setup import AdoptionFleet
from harness import Namespace, run_scenario
from debian_kernel import run_on_debian_kernel


def check_reload(fleet, is_control):
    [host] = fleet.create_hosts(1)
    fleet.run_overlayctl("host", "add", host.name, f"--address={host.address}")
    fleet.run_overlayctl("network", "add", "own", "--vni=100")
    host.start_daemon()
    fleet.run_overlayctl("vm", "add", "vm", "--network=own", f"--host={host.name}", "--wait",
                         "--mac=52:54:00:00:00:01",
                         *(["--port=vhost-user"] if is_control
                           else ["--port=tap", "--interface=t1"]))
    ruleset = "flush ruleset\n" + host.run_shell("nft list ruleset")
    result = Namespace(fleet, "rebooted").run_command("nft", "-f", "-", input_text=ruleset,
                                                      check=False)
    return result.returncode != 0, f"nft exited {result.returncode}: {result.stderr[:300]!r}"


run_on_debian_kernel()
run_scenario(check_reload, AdoptionFleet)
