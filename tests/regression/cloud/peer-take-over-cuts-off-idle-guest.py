#!/usr/bin/env python3
"""The take-over of one host cuts its VMs off from an idle guest of an unmanaged host.

The guest has a TAP device that no hypervisor names, like an Incus VM with `hwaddr`, and has sent
nothing since its bridge entry aged out. It would answer ARP, but the adopted host floods only to
hosts with a VM in the inventory. With --control, the guest sends one frame after the join.
"""

from cloud_setup import CloudFleet, get_host_status, join_host, require, wait_for_vm
from harness import BROADCAST_MAC, Layout, TapGuest, count_delivered, poll_until, run_scenario

TIMEOUT_S = 20


def run_test(fleet, is_control):
    h1, h2 = fleet.create_hosts(2, Layout(has_libvirt_addresses=False))
    client, server = TapGuest(h1), TapGuest(h2)
    for host in fleet.hosts:
        join_host(host)
    for guest in (client, server) if is_control else (client,):
        guest.announce_address()
        wait_for_vm(guest)

    def count_frames():
        return [count_delivered(client, server, destination_mac=mac)
                for mac in (BROADCAST_MAC, server.mac)]

    require(count_frames() == [20, 20], "kernel VXLAN delivers broadcasts and unicast")
    if (result := h1.take_over(check=False)).returncode == 3:
        return False, f"the take-over is refused: {result.output.strip()}"
    require(result.returncode == 0, f"the take-over succeeds: {result.output}")
    # A broadcast is enough, because the guest's answer to ARP makes it known.
    if poll_until(lambda: count_frames()[0] == 20, TIMEOUT_S):
        return False, "the idle guest gets the broadcasts of the adopted host"
    errors = [get_host_status(host)["error"] for host in fleet.hosts]
    return True, (f"{TIMEOUT_S} s after the take-over of h1, the idle guest of h2 gets "
                  f"{count_frames()} of 20 broadcasts and 20 unicast frames; host errors: {errors}")


run_scenario(run_test, CloudFleet)
