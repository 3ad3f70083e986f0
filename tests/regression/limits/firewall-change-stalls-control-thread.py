#!/usr/bin/env python3
"""After any change of nftables, an adopted host repeats its route lookups for every peer on the
control thread. With a multipath route that hashes ports, those are 32 for each peer and worker.
Rules, new ports and `overlayd status` wait meanwhile.

The host has 8 workers and 5,000 peers. An empty, unrelated table is added, and a tenant then denies
all traffic. With --control, nftables does not change.
"""

import time

from harness import count_delivered, poll_until, run_scenario, wait_for_delivery
from limits_setup import LargeFleet, create_guest

MAX_DELAY_S = 2.5


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    first.write_config("workers = 8")
    create_guest(first, 50)
    receiver, sender = create_guest(first, 100), create_guest(second, 100)
    remote_hosts = fleet.add_remote_hosts(5000)
    fleet.underlay.run_shell("ip address add 192.0.2.251/32 dev lo")
    first.run_shell(
        "sysctl -qw net.ipv4.fib_multipath_hash_policy=1; ip route replace default "
        "nexthop via 192.0.2.250 dev eth0 onlink nexthop via 192.0.2.251 dev eth0 onlink")
    fleet.apply_large_inventory()
    fleet.adopt_hosts()
    for host in remote_hosts:
        fleet.add_remote_guest(host, 50)
    fleet.apply_large_inventory("--wait", managed=fleet.hosts)

    def is_control_thread_idle():
        time.sleep(1)
        start_time = time.monotonic()
        return first.get_status() and time.monotonic() - start_time < 0.5

    poll_until(lambda: is_control_thread_idle() and is_control_thread_idle(), 90)
    wait_for_delivery(sender, receiver)

    if not is_control:
        first.run_command("nft", "add table ip unrelated")
    fleet.run_overlayctl("rule", "add", "vni-100", "deny")
    rule_time = time.monotonic()
    poll_until(lambda: count_delivered(sender, receiver, 5) == 0, 60)
    delay_s = time.monotonic() - rule_time
    return delay_s > MAX_DELAY_S, (
        f"the host delivered frames for {delay_s:.1f} s after the rule that denies them "
        "was committed")


run_scenario(run_test, LargeFleet)
