#!/usr/bin/env python3
"""After `sync --force`, a host without a VM in a network must also have left its multicast group.

Otherwise `take-over` refuses that host. With --control, the host has a VM in the network.
"""

from adoption_setup import AdoptionFleet, TapGuest
from harness import run_scenario


def check_take_over(fleet, is_control):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        # The hosts' own stacks stay silent, so that `take-over` finds no unknown MAC address.
        host.run_shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
        host.create_bridge(100, "group 239.1.1.1 dev eth0", "mcast_snooping 0")
    fleet.apply_guests(*(
        TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}")
        for index, host in enumerate(hosts if is_control else hosts[:1], 1)))
    for host in hosts:
        host.run_adopt("sync", "--force")
    hosts[1].start_daemon()
    result = hosts[1].run_adopt("take-over", check=False)
    return result.returncode != 0, f"take-over exited {result.returncode}: {result.stderr}"


run_scenario(check_take_over, AdoptionFleet)
