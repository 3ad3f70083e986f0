#!/usr/bin/env python3
"""An ingress filter with a `flowid` is added to a VXLAN device of an adopted host.

The filter drops nothing. The guests must get their frames, or the host's error must name the
device. With --control, the filter has no `flowid`.
"""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario, wait_for_delivery


def check_filter(fleet, is_control):
    local, remote = fleet.create_guests(1, 2)
    fleet.apply_guests(local, remote)
    fleet.adopt_hosts(*fleet.hosts)
    wait_for_delivery(remote, local)
    local.host.run_shell("tc qdisc add dev vxlan100 ingress; tc filter add dev vxlan100 "
                         f"parent ffff: u32 match u32 0 0 {'' if is_control else 'flowid :1'}")
    time.sleep(3)
    count = count_delivered(remote, local)
    status = local.host.get_status()
    drops = {name: value for name, value in status["counters"].items() if "drop" in name and value}
    return count != 20 and "vxlan100" not in status["error"], (
        f"{count} of 20 frames arrived; h1's error: {status['error']!r}; its drops: {drops}")


run_scenario(check_filter, AdoptionFleet)
