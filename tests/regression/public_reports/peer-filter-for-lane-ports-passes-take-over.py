#!/usr/bin/env python3
"""take-over must refuse, or keep the traffic, if an unmanaged peer drops source ports from 61440.

Kernel VXLAN sends from lower ports. With --control, the peer has no such rule.
"""

from harness import Fleet, TapGuest, count_delivered, run_scenario, wait_for_delivery


def run_trial(fleet, is_control):
    sender, receiver = map(TapGuest, fleet.create_hosts(2))
    if not is_control:
        receiver.host.run_shell("iptables-nft -A INPUT -p udp --sport 61440:65535 -j DROP")
    fleet.apply_inventory()
    wait_for_delivery(sender, receiver)
    exit_status = sender.host.take_over(check=False).returncode
    delivered_count = count_delivered(sender, receiver, 20)
    return delivered_count != 20, (
        f"take-over exited {exit_status}, and {delivered_count} of 20 frames arrived")


run_scenario(run_trial, Fleet, timeout_s=110)
