#!/usr/bin/env python3
"""A guest on a macvlan device above the bridge of its TAP device must survive the upgrade.

h1 starts with $PREVIOUS_RELEASE and hands over to the current release. --control connects the guest
to the bridge with a veth pair instead.
"""

import os
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, run_isolated, run_shell


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.get_host(1).start_daemon(
        build=os.path.abspath(os.environ["PREVIOUS_RELEASE"]) + "/overlayd"
    )
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(2, 2)
    run_shell("ip netns add vm1")
    run_shell("ip link add bridge1 up type bridge; ip link set tap1 master bridge1", "h1")
    run_shell(
        (
            "ip link add veth1 up master bridge1 type veth peer name eth0 netns vm1"
            if is_control
            else "ip link add link bridge1 name eth0 netns vm1 type macvlan"
        ),
        "h1",
    )
    run_shell(
        f"ip link set eth0 address {format_mac(1)} up; " "ip address add 10.0.0.1/24 dev eth0",
        "vm1",
    )
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1 under the previous release")
    fleet.get_host(1).hand_over()
    time.sleep(2)
    reply_count = count_ping_replies(2, 1, 10)
    print(f"{'OK' if reply_count == 10 else 'BUG'}: {reply_count} of 10 pings answered after the "
          f"handover; status error {fleet.get_host(1).get_status().get('error')!r}")
    return int(reply_count != 10)


run_isolated(run_test)
