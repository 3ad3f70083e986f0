#!/usr/bin/env python3
"""A host must get its address by SLAAC on a bridge that already has a TAP port and a guest.

br0 of h1 has a LAN port, which is not a veth device, and no address. The guest's advertisement must
not give it one, also while overlayd is down, and the LAN's must. --control omits the TAP port.
"""

import signal
import time

from devices_setup import DeviceFleet, format_vm, send_router_advertisement
from harness import run_isolated, run_shell, wait_until


def has_prefix(prefix):
    return prefix in run_shell("ip -6 address show br0 -tentative", "h1")


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    run_shell("ip netns add lan; ip netns add vm1")
    run_shell(
        "ip link add br0 address 02:99:00:00:00:01 up type bridge mcast_snooping 0; "
        "sysctl -qw net.ipv6.conf.br0.accept_dad=0; "
        "ip link add wire0 up type veth peer name eth0 netns lan; "
        "sysctl -qw net.ipv6.conf.wire0.disable_ipv6=1; "
        "ip link add link wire0 name lan0 up master br0 type macvlan mode passthru; "
        "ip link add veth1 up master br0 type veth peer name eth0 netns vm1",
        "h1",
    )
    for namespace in ("lan", "vm1"):
        run_shell("ip link set eth0 up; ip address add fe80::1/64 dev eth0 nodad", namespace)
    run_shell("ip address add fd01::2/64 dev eth0 nodad", "lan")
    wait_until(lambda: run_shell("bridge link", "h1").count("forwarding") == 2, "br0 forwards")
    if not is_control:
        run_shell("ip link set tap1 master br0", "h1")
        wait_until(
            lambda: "pkttype"
            in run_shell("nft list table netdev overlayd-guests", "h1", check=False),
            "the guest's port is closed",
        )
        send_router_advertisement("vm1", "fd66::")
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
        send_router_advertisement("vm1", "fd66::")
        fleet.get_host(1).start_daemon()
    send_router_advertisement("lan", "fd01::")
    time.sleep(1.5)
    output = run_shell("ping -c 1 -w 10 fd01::99:ff:fe00:1", "lan", check=False)
    is_reachable, has_guest_prefix = "bytes from" in output, has_prefix("fd66:")
    is_bug = not is_reachable or has_guest_prefix
    print(f"{'BUG' if is_bug else 'OK'}: the LAN reaches h1: {is_reachable}; h1 has an address "
          f"from its guest: {has_guest_prefix}")
    return int(is_bug)


run_isolated(run_test)
