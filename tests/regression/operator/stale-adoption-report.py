#!/usr/bin/env python3
"""A host that was handed back while its agent was stopped counts as adopted for ever, so `status`
is wrong and every `rollback --hand-back` fails. An agent of release 0.5.0 has the same effect.

With --control, the agent runs during the hand-back.
"""

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, _ = fleet.create_hosts(2)
    for host in fleet.hosts:
        LinuxGuest(host)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.run_overlayctl("stage", "legacy", "--all", "--wait")
    if not is_control:
        first.stop_agent()
    first.hand_back()
    assert first.get_owner() == "kernel"

    poll_until(lambda: not fleet.get_host_state(first).get("is_adopted"), 7)
    result = fleet.run_overlayctl("rollback", "--hand-back", check=False)
    print(result.output)
    is_adopted = bool(fleet.get_host_state(first).get("is_adopted"))
    return is_adopted or result.returncode != 0, (
        f"the owners are {fleet.list_owners()}, the rollback exited {result.returncode}, and "
        f"status calls h1 {'adopted' if is_adopted else 'not adopted'}")


run_scenario(run_test, JoinedFleet)
