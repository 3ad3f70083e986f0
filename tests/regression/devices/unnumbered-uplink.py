#!/usr/bin/env python3
"""With the host's address on lo, an uplink without an IPv4 address must be configured too.

eth0 has MTU 1600 and carries the tunnels. The management interface has MTU 1500.
--control gives eth0 an unrelated address.
"""

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated, run_shell


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    run_shell(
        "ip address flush dev eth0; ip address add 192.0.2.1/32 dev lo; "
        "ip route add 192.0.2.0/24 dev eth0",
        "h1",
    )
    if is_control:
        run_shell("ip address add 198.51.100.1/31 dev eth0", "h1")
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    run_shell("ping -n -c 1 -M do -s 1572 -I 192.0.2.1 192.0.2.2", "h1")
    output = run_shell("ping -n -c 3 -i 0.2 -W 1 -M do -s 1472 10.0.0.2", "vm1", check=False)
    print(output)
    settings = run_shell(
        "cd /proc/sys/net/ipv4; cat neigh/eth0/retrans_time_ms neigh/eth0/mcast_resolicit "
        "conf/eth0/arp_evict_nocarrier", "h1").split()
    reply_count = output.count("bytes from")
    is_correct = reply_count == 3 and settings == ["300", "200", "0"]
    print(f"{'OK' if is_correct else 'BUG'}: {reply_count} of 3 1500-byte pings answered on a "
          f"1600-byte underlay; ARP settings of eth0 are {settings}, expected 300, 200 and 0")
    return int(not is_correct)


run_isolated(run_test)
