#!/usr/bin/env python3
"""A hand-written file that omits `managed = false` makes every joined host adopt itself at
once, without a wave and without the checks of `take-over`. `apply` prints no warning.

h1's bridge has the guests' gateway address, for which `rollout plan` refuses it. The file only
gives the hosts a rack, with the keys of the example in docs/inventory.md and `reports_ports`. With
--control, it also has `managed = false`.
"""

import time

from harness import LinuxGuest, format_inventory, poll_until, run_scenario
from joined_fleet import JoinedFleet

GATEWAY_ADDRESS = "10.100.0.254"


def run_test(fleet, is_control):
    first, _ = fleet.create_hosts(2)
    _, guest = map(LinuxGuest, fleet.hosts)
    first.run_shell(f"ip address add {GATEWAY_ADDRESS}/24 dev br100")
    fleet.join_hosts()
    guest.wait_for_ping(GATEWAY_ADDRESS)
    assert "h1 cannot be adopted" in fleet.run_overlayctl("rollout", "plan", check=False).stdout

    text = format_inventory([
        {"name": host.name, "address": host.address, "rack": "a", "reports_ports": True,
         **({"managed": False} if is_control else {})} for host in fleet.hosts])
    result = fleet.apply_text(text, "--wait", check=False)
    print(f"apply: exit status {result.returncode}\n{result.output}")
    time.sleep(5)
    is_reachable = poll_until(lambda: guest.can_ping(GATEWAY_ADDRESS), 15)
    print(fleet.run_overlayctl("status", "--hosts").stdout)
    return not is_reachable, (f"the owners are {fleet.list_owners()}, and the gateway is "
                              f"{'reachable' if is_reachable else 'cut off'}")


run_scenario(run_test, JoinedFleet)
