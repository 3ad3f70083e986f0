#!/usr/bin/env python3
"""The uplink of an adopted host is re-created, and gets its address 3 s after its carrier.

With --control, one unrelated link event follows the address.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery, wait_until

RECOVERY_TIMEOUT_S = 30
# A new bridge port causes one more link event after the bridge's forward delay of 15 s.
FORWARD_DELAY_S = 17


def check_uplink_recovery(fleet, is_control):
    first, second = fleet.create_hosts(2)
    for host in fleet.hosts:
        host.create_bridge(100)
    local = TapGuest(first, 100, "52:54:00:00:00:01", "vnet0")
    remote = TapGuest(second, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(format_network(100), format_vm("local", local), format_vm("remote", remote))
    fleet.adopt_hosts(first, second)
    wait_for_delivery(remote, local)
    wait_for_delivery(local, remote)
    time.sleep(FORWARD_DELAY_S)

    # `ifdown; ifup` of a VLAN or bond, or a driver reload, with an address from DHCP.
    first.run_shell("ip link delete eth0")
    first.create_uplink()
    time.sleep(3)
    first.add_address()
    if is_control:
        first.run_shell("ip link add unrelated type bridge")
    wait_until(lambda: second.run_command("ping", "-c1", "-W1", first.address,
                                          check=False).returncode == 0, "the underlay works")
    has_recovered = poll_until(lambda: count_delivered(remote, local, 1) == 1
                               and count_delivered(local, remote, 1) == 1, RECOVERY_TIMEOUT_S)
    counts = count_delivered(remote, local), count_delivered(local, remote)
    return not has_recovered, (
        f"{counts[0]} of 20 inbound and {counts[1]} of 20 outbound frames delivered "
        f"{'within' if has_recovered else 'after'} {RECOVERY_TIMEOUT_S} s of a working underlay; "
        f"overlayd's error is {first.get_status()['error']!r}")


run_scenario(check_uplink_recovery, AdoptionFleet)
