#!/usr/bin/env python3
"""An egress filter that is added to an adopted VXLAN device must apply or cause a status error.

The filter discards every frame. With --qdisc, a qdisc does instead. With --control, the kernel
still owns the host.
"""

import json
import sys

from adoption_setup import AdoptionFleet
from harness import BIN_DIRECTORY, count_delivered, poll_until, run_scenario, wait_for_delivery

ERROR_TIMEOUT_S = 12
FILTER_COMMANDS = (
    "ip link add discard0 up type ifb; tc qdisc add dev discard0 root pfifo limit 0; "
    "tc qdisc replace dev vxlan100 clsact; tc filter add dev vxlan100 egress u32 match u32 0 0 "
    "action mirred egress redirect dev discard0")
QDISC_COMMANDS = "tc qdisc add dev vxlan100 root pfifo limit 0"


def check_filter(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    host = sender.host
    fleet.apply_guests(sender, receiver)
    if not is_control:
        fleet.adopt_hosts(host)
    wait_for_delivery(sender, receiver)
    host.run_shell(QDISC_COMMANDS if "--qdisc" in sys.argv else FILTER_COMMANDS)

    def get_error():
        """Unlike get_status(), raises SetupError if the command fails."""
        return "" if is_control else json.loads(host.run_command(
            BIN_DIRECTORY / "overlayd", "--config", host.config_path, "status", "--json"
        ).stdout)["error"]

    is_detected = poll_until(
        lambda: "vxlan100" in get_error() or count_delivered(sender, receiver) == 0,
        ERROR_TIMEOUT_S)
    return not is_detected, (f"{count_delivered(sender, receiver)} of 20 frames passed; "
                             f"the error is {get_error()!r}")


run_scenario(check_filter, AdoptionFleet)
