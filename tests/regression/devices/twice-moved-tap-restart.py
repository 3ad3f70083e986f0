#!/usr/bin/env python3
"""A TAP device that has moved through two namespaces must survive a restart.

An error in `status` counts as correct. With --control, it stays in the first one.
"""

import signal
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated, run_shell


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.start_hosts()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    if not is_control:
        run_shell("ip netns add second; ip -n vm1 link set tap1 netns second")
        run_shell("ip link set tap1 up; ip address add 10.0.0.1/24 dev tap1", "second")
    time.sleep(1.5)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1 before the restart")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    fleet.get_host(1).start_daemon()
    time.sleep(3)
    reply_count = count_ping_replies(2, 1, 10)
    error = fleet.get_host(1).get_status()["error"]
    is_bug = reply_count == 0 and not error
    print(f"{'BUG' if is_bug else 'OK'}: {reply_count} of 10 pings were answered, with error "
          f"{error!r}; h1's namespace has {run_shell('ip -brief link show type tun', 'h1')!r}")
    return int(is_bug)


run_isolated(run_test)
