#!/usr/bin/env python3
"""The `apply` that completes a restore adds a host that has joined since the export. A repetition
of that command passes the check for outdated exports, and removes the host with its running VMs.

With --control, the command is not repeated.
"""

import time

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    server = LinuxGuest(first)
    fleet.join_hosts(first)
    # The bridge of h1 floods to h2, which is not yet in the inventory.
    first.run_shell(f"bridge fdb delete 00:00:00:00:00:00 dev vxlan100 dst {second.address}")
    fleet.run_overlayctl("rollout", "start", "--to=switched", "--bake=0s", "--wait")
    fleet.save_backup()
    fleet.run_overlayctl("network", "add", "shop", "--vni=200", "--wait")
    text = fleet.run_overlayctl("export").stdout
    client = LinuxGuest(second)
    fleet.join_hosts(second)
    fleet.run_overlayctl("rollout", "start", "--to=switched", "--bake=0s", "--wait")
    client.wait_for_ping(server.ipv4)

    fleet.restore_etcd()
    print(fleet.apply_text(text, "--wait", "--skip-absent").output)
    client.wait_for_ping(server.ipv4)
    if not is_control:
        result = fleet.apply_text(text, "--wait", "--skip-absent", check=False)
        print(f"repeated apply: exit status {result.returncode}\n{result.output}")
    time.sleep(3)
    names = [host["name"] for host in fleet.read_inventory()["host"]]
    is_reachable = poll_until(lambda: client.can_ping(server.ipv4), 10)
    return not is_reachable, (f"the inventory has the hosts {names}, and the guest of h2 is "
                              f"{'reachable' if is_reachable else 'cut off'}")


run_scenario(run_test, JoinedFleet)
