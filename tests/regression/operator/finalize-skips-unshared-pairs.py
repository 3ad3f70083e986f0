#!/usr/bin/env python3
"""`finalize` tests only the pairs that share a network now, and each host's four
witnesses. It passes although Geneve is blocked between h1 and h2. Once the cloud gives those hosts
a common network, they lose every frame, and the rollout can no longer be undone.

VXLAN passes between them throughout. With --control, they share a network before `finalize`.
"""

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second, *other_hosts = fleet.create_hosts(8)
    guest = LinuxGuest(first, vni=100)
    LinuxGuest(second, vni=100 if is_control else 200)
    LinuxGuest(other_hosts[0], vni=100)
    LinuxGuest(other_hosts[1], vni=200)
    fleet.join_hosts()
    fleet.adopt_in_one_wave("contracted")
    addresses = f"{{ {first.address}, {second.address} }}"
    fleet.underlay.add_fault(f"ip saddr {addresses} ip daddr {addresses} udp dport 6081")

    result = fleet.run_overlayctl("--timeout=15", "finalize", "--wait", check=False)
    print(f"finalize: exit status {result.returncode}\n{result.output}")
    new_guest = LinuxGuest(second, vni=100)
    fleet.wait_for_vm(new_guest)
    is_reachable = poll_until(lambda: new_guest.can_ping(guest.ipv4), 15)
    print(fleet.run_overlayctl("status").stdout)
    return fleet.get_status()["is_finalized"] and not is_reachable, (
        f"finalize exited {result.returncode}, and a new VM on h2 "
        f"{'reaches' if is_reachable else 'is cut off from'} its network's VM on h1")


run_scenario(run_test, JoinedFleet)
