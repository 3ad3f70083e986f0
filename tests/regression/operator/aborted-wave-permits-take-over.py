#!/usr/bin/env python3
"""A host whose wave was aborted can still mark itself as managed with its own credentials,
also after `rollback --hand-back` has completed.

The host's take-over is refused in its wave, for an address on its bridge. With --control, another
host is the canary.
"""

from harness import LinuxGuest, run_scenario, wait_until
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    host, other_host = fleet.create_hosts(2)
    for each_host in fleet.hosts:
        LinuxGuest(each_host)
    fleet.join_hosts()
    canary = other_host if is_control else host
    canary.run_shell("ip address add 10.9.9.9/24 dev br100")
    fleet.run_overlayctl("rollout", "start", "--skip-preflight", f"--canary-hosts={canary.name}")
    wait_until(lambda: fleet.get_host_state(canary)["error"], "the canary's take-over is refused")
    fleet.run_overlayctl("rollout", "abort", "--wait")
    fleet.run_overlayctl("rollback", "--hand-back")

    result = fleet.run_overlayctl(f"--credentials={host.credentials}", "host", "manage", host.name,
                                  check=False)
    print(result.output)
    is_managed = fleet.get_host_state(host)["is_managed"]
    return is_managed, (f"`host manage h1` with h1's credentials exited {result.returncode}, and "
                        f"h1 is {'managed' if is_managed else 'unmanaged'}")


run_scenario(run_test, JoinedFleet)
