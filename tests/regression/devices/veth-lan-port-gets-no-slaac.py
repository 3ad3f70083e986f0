#!/usr/bin/env python3
"""A host must get its address by SLAAC on a bridge with a TAP port whose LAN port is a veth device.

The alias declares that the device is no guest's. --control omits the TAP port.
"""

import time

from devices_setup import DeviceFleet, format_vm, send_router_advertisement
from harness import run_isolated, run_shell, wait_until


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    run_shell("ip netns add lan")
    run_shell(
        "ip link add br0 up type bridge mcast_snooping 0; "
        "ip link add lan0 up master br0 type veth peer name eth0 netns lan; "
        "ip link set lan0 alias overlay-lan-port",
        "h1",
    )
    run_shell("ip link set eth0 up; ip address add fe80::1/64 dev eth0 nodad", "lan")
    wait_until(lambda: "forwarding" in run_shell("bridge link", "h1"), "br0 forwards")
    if not is_control:
        run_shell("ip link set tap1 master br0", "h1")
        wait_until(
            lambda: "pkttype"
            in run_shell("nft list table netdev overlayd-guests", "h1", check=False),
            "br0 is closed",
        )
    for _ in range(5):
        send_router_advertisement("lan", "fd01::")
        time.sleep(0.2)
    has_address = "fd01:" in run_shell("ip -6 address show br0", "h1")
    print("OK: br0 has an address" if has_address else "BUG: br0 has no address")
    return int(not has_address)


run_isolated(run_test)
