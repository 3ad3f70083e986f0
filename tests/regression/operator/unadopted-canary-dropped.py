#!/usr/bin/env python3
"""Evicting a canary that has not been adopted yet does not pause the rollout. It bakes
without any managed host, and then adopts the next wave with no canary before it.

With --control, the canary is adopted before it dies.
"""

from harness import Layout, LinuxGuest, poll_until, run_scenario, wait_until
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    canary, *other_hosts = fleet.create_hosts(4, Layout(has_static_peers=False))
    for host in other_hosts:
        LinuxGuest(host)
    fleet.join_hosts()
    if not is_control:
        canary.power_off()
    fleet.run_overlayctl("rollout", "start", "--skip-preflight", "--by-rack", "--bake=10s")
    if is_control:
        wait_until(lambda: fleet.get_host_state(canary)["is_managed"], "the canary is adopted")
        canary.power_off()
    fleet.run_overlayctl("evict", canary.name)

    def list_managed_names():
        return [host["name"] for host in fleet.get_status()["hosts"] if host["is_managed"]]

    # A replacement canary would be the only managed host for its bake time.
    if poll_until(list_managed_names, 25):
        poll_until(lambda: len(list_managed_names()) == len(other_hosts), 7)
    print(fleet.run_overlayctl("status").stdout)
    names = list_managed_names()
    return len(names) > 1, (f"after the canary's eviction the rollout is "
                            f"{fleet.get_status()['rollout']['state']}, and has adopted {names}")


run_scenario(run_test, JoinedFleet)
