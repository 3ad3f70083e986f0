#!/usr/bin/env python3
"""The refusal of a join above `switched` must name the steps of docs/joining.md, and those must
connect the new host's guest.

With --control, the operator takes those steps at once.
"""

from harness import LinuxGuest, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    old_host, new_host = fleet.create_hosts(2)
    old_guest = LinuxGuest(old_host)
    old_host.run_shell(f"bridge fdb delete 00:00:00:00:00:00 dev vxlan100 dst {new_host.address}")
    fleet.join_hosts(old_host)
    fleet.adopt_in_one_wave()
    fleet.run_overlayctl("stage", "committed", "--all", "--wait")
    command = f"host add {new_host.name} --address {new_host.address} --reports-ports"
    if not is_control:
        refusal = new_host.join_fleet(fleet.issue_token(), check=False).output
        if command not in refusal:
            return True, f"the refusal names no remedy: {refusal}"
    fleet.run_overlayctl(*command.split())
    new_host.join_fleet(fleet.issue_token("--host", new_host.name))
    new_host.start_services()
    new_host.run_adopt("take-over")
    LinuxGuest(new_host).wait_for_ping(old_guest.ipv4)
    return False, "the new host's guest is connected"


run_scenario(run_test, JoinedFleet)
