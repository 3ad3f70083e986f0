#!/usr/bin/env python3
"""`sync --force` on a fleet whose VXLAN devices were created with `group ADDRESS dev DEVICE`.

With --control, the devices have no group.
"""

import json

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BROADCAST_MAC, count_delivered, run_scenario, wait_for_delivery

GROUP_ADDRESS = "239.1.1.1"


def check_forced_sync(fleet, is_control):
    first, second = fleet.create_hosts(2)
    for host in fleet.hosts:
        host.create_bridge(100, "dev eth0" if is_control else f"group {GROUP_ADDRESS} dev eth0")
    sender = TapGuest(first, 100, "52:54:00:00:00:01", "vnet0")
    receiver = TapGuest(second, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(
        format_network(100), format_vm("sender", sender), format_vm("receiver", receiver),
        runs_sync=False,
    )
    # Through the group, the first host may learn the addresses that `sync` is about to replace.
    ignore_options = [f"--ignore-mac={link['address']}"
                      for link in json.loads(second.run_shell("ip -json link show"))
                      if link["ifname"] in ("br100", "vxlan100")]
    for host in fleet.hosts * 2:
        result = host.run_adopt("sync", "--force", check=False)
        print(f"sync --force on {host.name} exited {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            return False, "sync --force reported its failure"
    wait_for_delivery(sender, receiver)
    has_group = GROUP_ADDRESS in first.run_shell("bridge fdb show dev vxlan100")
    copy_count = count_delivered(sender, receiver, 100, BROADCAST_MAC)
    first.start_daemon()
    result = first.run_adopt("take-over", *ignore_options, check=False)
    print(result.stderr.strip())
    return copy_count != 100 or result.returncode != 0, (
        f"after two successful runs of sync --force on every host, the group's entry is "
        f"{'present' if has_group else 'absent'}, 100 broadcasts arrived as {copy_count} copies, "
        f"and take-over exited {result.returncode}")


run_scenario(check_forced_sync, AdoptionFleet)
