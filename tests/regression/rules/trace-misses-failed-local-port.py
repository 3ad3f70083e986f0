#!/usr/bin/env python3
"""`trace` does not name a failed port if the source VM is on the same host.

The TAP device of db cannot be created, because a veth device has its name, and `status` shows that
error. `trace` from a VM of another host says `destination_port_failed`, and from one of the same
host `local`. --control traces from the other host.
"""

from harness import Fleet, run_scenario, wait_until
from rules_setup import NETWORK, create_guests, read_json


def run_test(fleet, is_control):
    local, remote = create_guests(fleet, 2, [("local", 0, []), ("remote", 1, [])], True)
    local.host.run_shell("ip link add taken type veth peer taken-peer")
    fleet.run_overlayctl("vm", "add", "db", f"--network={NETWORK}", f"--host={local.host.name}",
                         "--mac=52:54:00:00:00:09", "--port=tap", "--interface=taken")
    wait_until(lambda: any("taken" in host["error"] for host in fleet.get_status()["hosts"]),
               "status names the failed port")
    source = remote if is_control else local
    verdict = read_json(fleet, "trace", source.name, "db")["verdict"]
    return (
        verdict in ("local", "forwarded"),
        f"trace from {source.host.name} to the failed port on {local.host.name} says '{verdict}'",
    )


run_scenario(run_test, Fleet, 110)
