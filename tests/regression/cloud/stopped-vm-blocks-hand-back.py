#!/usr/bin/env python3
"""A stopped, tagged VM makes `rollback --hand-back` fail on its last host.

Setting tags declares a VM, so its entry stays while it is stopped. CloudStack and OpenNebula delete
a bridge and its VXLAN device with their last VM. With --control, those two devices stay.
"""

from cloud_setup import CloudFleet, find_vm, get_port_options, join_host, kill_agent, wait_for_vm
from harness import LinuxGuest, run_scenario


def run_test(fleet, is_control):
    hosts = fleet.create_hosts(2)
    for host in hosts:
        join_host(host)
        # This agent can run the hand-back.
        kill_agent(host)
        host.start_agent(["agent", *get_port_options(host),
                          f"--runtime-directory={host.runtime_directory}"])
    fleet.adopt_hosts()
    stopped, running = map(LinuxGuest, hosts)
    for guest in (stopped, running):
        wait_for_vm(guest)
    fleet.run_overlayctl("vm", "set-tags", find_vm(fleet, stopped.mac)["name"], 7, "--wait")
    stopped.delete_guest()
    if not is_control:
        hosts[0].run_shell("ip link delete vxlan100; ip link delete br100")
    result = fleet.run_overlayctl("--timeout", 40, "rollback", "--hand-back", check=False)
    owners = [host.get_owner() for host in hosts]
    if owners == ["kernel", "kernel"]:
        return False, "both hosts are handed back"
    return True, " ".join(
        f"exit status {result.returncode}, owners {owners}: {result.stderr}".split())


run_scenario(run_test, CloudFleet)
