#!/usr/bin/env python3
"""`rollout plan` asks for a higher underlay MTU, and the operator raises it, as docs/runbook.md
says. The plan keeps the MTU that `join` read. Once that is corrected in an export, the plan and
the rollout pass, but overlayd still has the MTU of its start, and refuses the VMs' full-size
packets.

With --control, the MTU is raised before the hosts join.
"""

import re

from harness import LinuxGuest, poll_until, run_scenario, wait_until
from joined_fleet import JoinedFleet

OLD_MTU, NEW_MTU = 1550, 1600


def raise_mtu(fleet):
    for host in fleet.hosts:
        fleet.underlay.run_shell(f"ip link set {host.name}-eth0 mtu {NEW_MTU}")
        host.run_shell(f"ip link set eth0 mtu {NEW_MTU}")


def run_test(fleet, is_control):
    sender, receiver = map(LinuxGuest, fleet.create_hosts(2, mtu=OLD_MTU))
    if is_control:
        raise_mtu(fleet)
    fleet.join_hosts()
    fleet.run_overlayctl("network", "set", "vni-100", "--default-tags=1")
    wait_until(lambda: all(fleet.find_vm(guest).get("tags") for guest in fleet.guests),
               "the VMs have their tags")
    raise_mtu(fleet)
    is_plan_clean = poll_until(
        lambda: fleet.run_overlayctl("rollout", "plan", check=False).returncode == 0, 8)
    if not is_plan_clean:
        export = fleet.run_overlayctl("export").stdout
        fleet.apply_text(re.sub(r"underlay_mtu = \d+", f"underlay_mtu = {NEW_MTU}", export))
    fleet.adopt_in_one_wave()
    sender.wait_for_ping(receiver.ipv4)
    ping = sender.run_command("ping", "-c5", "-i0.3", "-W1", "-Mdo", "-s1472", receiver.ipv4,
                              check=False)
    print(ping.output, fleet.run_overlayctl("status").output)
    is_delivered = " 5 received" in ping.stdout
    return not (is_plan_clean and is_delivered), (
        f"at an underlay MTU of {NEW_MTU}, the plan had no finding: {is_plan_clean}; packets of "
        f"1500 bytes pass after the rollout: {is_delivered}")


run_scenario(run_test, JoinedFleet)
