#!/usr/bin/env python3
"""A TAP port on the host's own bridge must not cut off a host whose IPv6 address has a lifetime.

br0 of h1 has a LAN interface and an address as a DHCPv6 client configures it. The operator adds
vm1's TAP device to br0. With --control, the address is permanent.
"""

import time

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, run_isolated, run_shell

REQUEST_COUNT = 5


def count_host_replies():
    output = run_shell(f"ping -c {REQUEST_COUNT} -i 0.2 -W 1 fd01::1", "lan", check=False)
    return output.count("bytes from")


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    lifetime = "" if is_control else "valid_lft 3600 preferred_lft 3600"
    run_shell("ip netns add lan")
    run_shell(
        "ip link add br0 address 02:99:00:00:00:01 up type bridge; "
        "ip link add lan0 up master br0 type veth peer name eth0 netns lan; "
        f"ip address add fd01::1/64 dev br0 nodad {lifetime}",
        "h1",
    )
    run_shell("ip link set eth0 up; ip address add fd01::2/64 dev eth0 nodad", "lan")
    time.sleep(2)
    if count_host_replies() == 0:
        raise SetupError("the LAN does not reach h1 before tap1 joins br0")
    run_shell("ip link set tap1 master br0", "h1")
    time.sleep(2.5)
    reply_count = count_host_replies()
    print(f"{'OK' if reply_count else 'BUG'}: h1 answered {reply_count} of {REQUEST_COUNT} pings "
          f"from its LAN; status error {fleet.get_host(1).get_status().get('error')!r}")
    return int(reply_count == 0)


run_isolated(run_test)
