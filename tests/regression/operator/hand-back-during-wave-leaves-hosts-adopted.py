#!/usr/bin/env python3
"""`rollback --hand-back` during a wave's take-overs exits 0, and leaves that wave's
hosts adopted but listed as unmanaged. A repeated command skips them too.

No fault is injected. The canary is adopted, and the second wave's host has 20 networks, so that its
take-over lasts some seconds. With --control, the command waits until that host is managed.
"""

import time

from harness import BIN_DIRECTORY, TapGuest, run_scenario, wait_until
from joined_fleet import JoinedFleet

NETWORK_COUNT = 20


def run_test(fleet, is_control):
    canary, host = fleet.create_hosts(2)
    guests = [TapGuest(canary), *(TapGuest(host, 100 + index) for index in range(NETWORK_COUNT))]
    for guest in guests:
        guest.announce_address()
    fleet.join_hosts()
    fleet.run_overlayctl("rollout", "start", "--bake=1s")
    wait_until(lambda: fleet.get_status()["rollout"]["wave_number"] == 2, "the second wave starts")
    wait_until(lambda: "eth0" in host.run_command(BIN_DIRECTORY / "overlay-adopt", "status").stdout,
               "h2's take-over has attached its uplink")
    if is_control:
        wait_until(lambda: fleet.get_host_state(host)["is_managed"], "h2 is managed")
    result = fleet.run_overlayctl("rollback", "--hand-back", check=False)
    print(f"exit status {result.returncode}\n{result.output}")
    time.sleep(10)
    repeat = fleet.run_overlayctl("rollback", "--hand-back", check=False)
    print(f"repeat: exit status {repeat.returncode}\n{repeat.output}")
    print(fleet.run_overlayctl("status", "--hosts").stdout, host.get_log_path("agent").read_text())
    adopted = [name for name, owner in fleet.list_owners().items() if owner == "overlayd"]
    return repeat.returncode == 0 and bool(adopted), (
        f"the command exited {result.returncode} and its repeat {repeat.returncode}; the hosts "
        f"whose traffic overlayd still has are {adopted}")


run_scenario(run_test, JoinedFleet)
