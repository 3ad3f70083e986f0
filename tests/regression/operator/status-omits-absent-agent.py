#!/usr/bin/env python3
"""While a joined, unmanaged host has no agent, adopted hosts drop all frames of its
new VMs. `status` shows every host as connected and no error, and no metric changes.

With --control, the agent keeps running.
"""

import re
import time
import urllib.request

from harness import LinuxGuest, poll_until, run_scenario, wait_until
from joined_fleet import JoinedFleet


def read_report(fleet):
    """Returns the lines of `status` and /metrics, except the counters and the bake time."""
    token = (fleet.credentials / "controller" / "dashboard.token").read_text().strip()
    request = urllib.request.Request("http://127.0.0.1:7480/metrics",
                                     headers={"Authorization": f"Bearer {token}"})
    with fleet.underlay.enter_namespace(), urllib.request.urlopen(request) as response:
        text = fleet.run_overlayctl("status", "--hosts").stdout + response.read().decode()
    return [line for line in text.splitlines() if not re.search("_total|baked", line)]


def run_test(fleet, is_control):
    adopted_host, unmanaged_host = fleet.create_hosts(2)
    guest, _ = map(LinuxGuest, fleet.hosts)
    fleet.join_hosts()
    fleet.run_overlayctl("rollout", "start", "--bake=24h")
    wait_until(lambda: fleet.get_host_state(adopted_host)["confirmed_stage"] == "switched",
               "the canary has switched")
    time.sleep(2)
    healthy_report = read_report(fleet)
    if not is_control:
        unmanaged_host.stop_agent()
    new_guest = LinuxGuest(unmanaged_host)
    is_reachable = poll_until(lambda: new_guest.can_ping(guest.ipv4), 25)
    print(fleet.run_overlayctl("status", "--hosts").stdout)
    if is_reachable or read_report(fleet) != healthy_report:
        return False, "the new VM is reachable" if is_reachable else "status or a gauge has changed"
    return True, "the new VM was cut off for 25 s, and status and all gauges were as before"


run_scenario(run_test, JoinedFleet)
