#!/usr/bin/env python3
"""The switch delivers frames to one host with an 802.1p priority tag (VLAN ID 0), which Linux
treats as untagged. The VXLAN devices flood to a multicast group. After that host's take-over, its
guest must still get the broadcasts of a guest on a kernel VXLAN host.

--control adds no tag.
"""

from bpf_loader import CALL, EXIT, MOVE_IMMEDIATE, attach_program
from harness import (BROADCAST_MAC, Fleet, Layout, LinuxGuest, SwitchedUnderlay, TapGuest,
                     count_delivered, run_scenario)
from report_setup import get_host_error, require_condition

LAYOUT = Layout(vxlan_options="dstport 4789 group {group} dev eth0 ttl 10", has_static_peers=False)
BPF_PROG_TYPE_SCHED_CLS, BPF_TCX_EGRESS, BPF_FUNC_SKB_VLAN_PUSH = 3, 47, 18


def add_priority_tags(switch, port):
    """Tags what the switch sends through `port`. This kernel has no `vlan` action for tc."""
    attach_program(switch, port, BPF_PROG_TYPE_SCHED_CLS, BPF_TCX_EGRESS, [
        (MOVE_IMMEDIATE, 2, 0, 0, 0x0081), (MOVE_IMMEDIATE, 3, 0, 0, 0),
        (CALL, 0, 0, 0, BPF_FUNC_SKB_VLAN_PUSH), (MOVE_IMMEDIATE, 0, 0, 0, 0), (EXIT, 0, 0, 0, 0)])


def run_trial(fleet, is_control):
    adopted_host, kernel_host = fleet.create_hosts(2, LAYOUT, SwitchedUnderlay)
    if not is_control:
        add_priority_tags(fleet.underlay, f"{adopted_host.name}-eth0")
    receiver, sender = TapGuest(adopted_host), TapGuest(kernel_host)
    server, client = LinuxGuest(adopted_host), LinuxGuest(kernel_host)
    client.wait_for_ping(server.ipv4)
    receiver.announce_address()
    require_condition(count_delivered(sender, receiver, 20, BROADCAST_MAC) == 20,
                      "broadcasts are lost under kernel VXLAN")
    fleet.apply_inventory()
    adopted_host.take_over()
    kernel_host.run_adopt("sync")
    unicast_count = count_delivered(sender, receiver, 20)
    broadcast_count = count_delivered(sender, receiver, 20, BROADCAST_MAC)
    for guest in (client, server):
        guest.run_shell("ip neighbor flush all")
    can_ping = client.can_ping(server.ipv4, 5)
    return broadcast_count < 20 or not can_ping, (
        f"after the take-over {broadcast_count} of 20 broadcasts and {unicast_count} of 20 unicast "
        f"frames arrived, and 20 broadcasts before; ping with an empty ARP cache works: "
        f"{can_ping}; "
        f"drops: {adopted_host.get_drops()}; host error: '{get_host_error(adopted_host)}'")


run_scenario(run_trial, Fleet, timeout_s=110)
