#!/usr/bin/env python3
"""take-over must refuse a macvlan device above a bridge also if it is in another namespace.

With --control, the host has no such device, and take-over must succeed.
"""

from adoption_setup import AdoptionFleet
from harness import Namespace, run_scenario

CONTAINER_MAC = "52:54:00:00:00:07"


def check_refusal(fleet, is_control):
    guest, = fleet.create_guests(1)
    host = guest.host
    fleet.apply_guests(guest)
    if not is_control:
        container = Namespace(fleet, "container")
        host.run_shell(f"ip link add eth7 link br100 address {CONTAINER_MAC} netns container "
                       "type macvlan")
        container.run_shell("ip link set eth7 up")
    host.start_daemon()
    result = host.run_adopt("take-over", check=False)
    is_expected = (result.returncode == 0 if is_control else
                   f"above bridge br100 has the address {CONTAINER_MAC}" in result.stderr
                   and result.returncode != 0)
    return not is_expected, f"take-over exited {result.returncode}: {result.stderr!r}"


run_scenario(check_refusal, AdoptionFleet)
