#!/usr/bin/env python3
"""An AF_XDP uplink must work again after its interface has left the namespace and returned.

--control uses the UDP uplink.
"""

import time

from device_fleet import (Fleet, SetupError, count_ping_replies, format_vm, run_command,
                          run_in_private_namespaces)


def run_test(is_control):
    fleet = Fleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.write_config(1, "udp" if is_control else "af-xdp")
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    run_command("ip netns add spare")
    run_command("ip link set eth0 netns spare", "h1")
    run_command("ip link set eth0 netns h1", "spare")
    run_command("ip address add 192.0.2.1/24 dev eth0; ip link set eth0 up", "h1")
    time.sleep(5)
    reply_count = count_ping_replies(1, 2)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 5 pings were answered 5 s after the "
          f"interface's return; h1's error: {fleet.get_status(1).get('error')!r}")
    return int(reply_count == 0)


run_in_private_namespaces(run_test)
