#!/usr/bin/env python3
"""A reported VM keeps the MTU of its first report, so the MTU guard misses its reduction.

The cloud raises a network's MTU from 1450 to 1550, which fits VXLAN on the 1600-byte underlay and
does not fit Geneve with tags. With --control, the network has the MTU 1550 from the start.
"""

import time

from cloud_setup import CloudFleet, create_reporting_hosts, find_vm, require, wait_for_vm
from harness import Layout, LinuxGuest, poll_until, run_scenario

MTU = 1550


def can_send_full_packet(sender, receiver):
    return sender.run_command("ping", "-qc1", "-W1", "-Mdo", f"-s{MTU - 28}", receiver.ipv4,
                              check=False).returncode == 0


def run_test(fleet, is_control):
    hosts = create_reporting_hosts(fleet, 2, Layout(mtu=MTU if is_control else 1450))
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default-tags=1,2")
    first, second = guests = [LinuxGuest(host) for host in hosts]
    for guest in guests:
        wait_for_vm(guest)
        guest.host.run_shell(f"ip link set vxlan100 mtu {MTU}; ip link set {guest.port} mtu {MTU}")
        guest.run_shell(f"ip link set nic1 mtu {MTU}; ip link set eth0 mtu {MTU}")
    require(poll_until(lambda: can_send_full_packet(first, second), 5), "kernel VXLAN delivers")
    # The agents check their ports every 5 s.
    poll_until(lambda: all(find_vm(fleet, guest.mac).get("mtu") == MTU for guest in guests), 11)
    fleet.adopt_hosts()
    result = fleet.run_overlayctl("--timeout", 60, "rollout", "start", "--to=switched", "--bake=1s",
                                  "--wait", check=False)
    if result.returncode == 3 and "MTU" in result.output:
        return False, "the rollout is refused, because it lowers the VMs' MTU"
    require(result.returncode == 0, f"the rollout completes: {result.output}")
    time.sleep(1)
    if all(can_send_full_packet(first, second) for _ in range(3)):
        return False, f"packets of {MTU} bytes still pass"
    return True, (f"the rollout ran without --accept-mtu-reduction, and packets of {MTU} bytes no "
                  f"longer pass; the inventory has mtu = {find_vm(fleet, first.mac).get('mtu')}")


run_scenario(run_test, CloudFleet)
