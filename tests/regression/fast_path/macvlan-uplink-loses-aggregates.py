#!/usr/bin/env python3
"""A managed host behind a macvlan uplink must deliver its peers' TCP and UDP aggregates.

The hosts' uplinks are macvlan devices of one parent, which pass aggregates whole. The sender's host
runs kernel VXLAN and is then adopted. With --control, the uplinks are veth pairs.
"""

from fast_path_setup import wait_for_fast_path
from harness import CONTROLLER_ADDRESS, Fleet, LinuxGuest, RoutedUnderlay, Underlay, run_scenario
from virtual_link_setup import check_aggregates, create_tap_guest


class MacvlanUnderlay(Underlay):
    def __init__(self, fleet, mtu):
        super().__init__(fleet, mtu)
        # No device of a host has the parent's index.
        self.run_shell(f"""ip link add parent index 900 mtu {mtu} up type veth peer wire mtu {mtu}
            ip link set wire up
            ip link add control link parent up type macvlan mode bridge
            ip address add {CONTROLLER_ADDRESS}/24 dev control""")

    def connect_host(self, host):
        self.run_shell(f"ip link add eth0 link parent netns {host.name} type macvlan mode bridge")
        host.run_shell(f"ip link set eth0 up; ip address add {host.address}/24 dev eth0")


def check_delivery(fleet, is_control):
    receiver_host, sender_host = fleet.create_hosts(
        2, underlay=RoutedUnderlay if is_control else MacvlanUnderlay)
    sender = LinuxGuest(sender_host)
    receiver = create_tap_guest(fleet, receiver_host)
    has_kernel_bug, kernel_finding = check_aggregates(sender, receiver, receiver_host)
    sender_host.take_over()
    wait_for_fast_path(sender)
    has_adopted_bug, adopted_finding = check_aggregates(sender, receiver, receiver_host)
    return (has_kernel_bug or has_adopted_bug,
            f"from kernel VXLAN, {kernel_finding}. From the adopted host, {adopted_finding}")


run_scenario(check_delivery, Fleet, timeout_s=110)
