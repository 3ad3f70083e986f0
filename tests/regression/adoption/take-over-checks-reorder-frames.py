#!/usr/bin/env python3
"""The checks of `take-over` must not reorder the frames that kernel VXLAN receives.

The command refuses h1's `tos`, so the kernel keeps the traffic. With --control, no command runs.
"""

import time

from adoption_setup import AdoptionFleet
from harness import SetupError, run_scenario
from outer_fragments import check_delivery, create_guests


def check_order(fleet, is_control):
    sender, receiver = create_guests(fleet)
    host = receiver.host
    host.run_shell("ip link set vxlan100 type vxlan tos inherit")
    host.start_daemon()

    def run_checks():
        if is_control:
            time.sleep(1)
        elif "tos inherit" not in (error := host.run_adopt("take-over", check=False).stderr):
            raise SetupError(f"take-over did not refuse the tos: {error}")

    return check_delivery(sender, receiver, run_checks)


run_scenario(check_order, AdoptionFleet)
