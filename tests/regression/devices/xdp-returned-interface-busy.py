#!/usr/bin/env python3
"""An AF_XDP uplink must work again after its interface has left the namespace and returned.

--control uses the UDP uplink.
"""

import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated, run_shell


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.get_host(1).configure_uplink("udp" if is_control else "af-xdp")
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    run_shell("ip netns add spare")
    run_shell("ip link set eth0 netns spare", "h1")
    run_shell("ip link set eth0 netns h1", "spare")
    run_shell("ip address add 192.0.2.1/24 dev eth0; ip link set eth0 up", "h1")
    time.sleep(5)
    reply_count = count_ping_replies(1, 2)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 5 pings were answered 5 s after the "
          f"interface's return; h1's error: {fleet.get_host(1).get_status().get('error')!r}")
    return int(reply_count == 0)


run_isolated(run_test)
