#!/usr/bin/env python3
"""`take-over` with the host's own credentials, outside any rollout, exits 3 (refused)
after it has given overlayd the traffic. The inventory still calls the host unmanaged, and
`rollback --hand-back` skips it.

With --control, the command gets an operator's credentials.
"""

from harness import LinuxGuest, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    host, _ = fleet.create_hosts(2)
    for each_host in fleet.hosts:
        LinuxGuest(each_host)
    fleet.join_hosts()
    options = [] if is_control else [f"--credentials={host.credentials}"]
    result = host.take_over(*options, check=False)
    print(result.output)
    owner = host.get_owner()
    print(fleet.run_overlayctl("rollback", "--hand-back", check=False).output)
    return result.returncode == 3 and owner != "kernel", (
        f"take-over exited {result.returncode}, and {owner} had the traffic; after "
        f"`rollback --hand-back`, {host.get_owner()} had it")


run_scenario(run_test, JoinedFleet)
