#!/usr/bin/env python3
"""A flow must stay in order when the sender's UDP uplink goes down and up again.

Loss while the link is down is accepted. --control flaps the link too, but installs a permanent
neighbor entry for the peer before the link returns.
"""

import time

from devices_setup import DatagramStream, DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, format_mac, run_isolated, run_shell

FLAP_COUNT = 20
PEER_MAC = "02:aa:00:00:00:02"


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    run_shell(f"ip link set eth0 address {PEER_MAC}", "h2")
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    run_shell(f"ip neighbor replace 10.0.0.2 lladdr {format_mac(2)} dev eth0", "vm1")
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    reordered_counts = []
    for _ in range(FLAP_COUNT):
        stream = DatagramStream(1, 2, interval_s=0.0001)
        time.sleep(0.6)
        run_shell("ip link set eth0 down", "h1")
        time.sleep(0.3)
        if is_control:
            run_shell(f"ip neighbor replace 192.0.2.2 lladdr {PEER_MAC} dev eth0", "h1")
        run_shell("ip link set eth0 up", "h1")
        time.sleep(1)
        result = stream.finish_stream(0.1)
        print(result)
        reordered_counts.append(result["reordered"])
    failure_count = sum(count != 0 for count in reordered_counts)
    print(f"{'BUG' if failure_count else 'OK'}: {failure_count} of {FLAP_COUNT} link flaps "
          f"reordered the flow; {sum(reordered_counts)} frames arrived after a later one")
    return int(failure_count != 0)


run_isolated(run_test)
