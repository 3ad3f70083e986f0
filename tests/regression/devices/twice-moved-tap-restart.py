#!/usr/bin/env python3
"""A TAP device that has moved through two namespaces must survive a restart.

An error in `status` counts as correct. With --control, it stays in the first one.
"""

import signal
import time

from device_fleet import (Fleet, SetupError, count_ping_replies, format_vm, run_command,
                          run_in_private_namespaces)


def run_test(is_control):
    fleet = Fleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.start_hosts()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    if not is_control:
        run_command("ip netns add second; ip -n vm1 link set tap1 netns second")
        run_command("ip link set tap1 up; ip address add 10.0.0.1/24 dev tap1", "second")
    time.sleep(1.5)
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1 before the restart")
    fleet.stop_host(1, signal.SIGTERM)
    fleet.start_host(1)
    time.sleep(3)
    reply_count = count_ping_replies(2, 1, 10)
    error = fleet.get_status(1)["error"]
    is_bug = reply_count == 0 and not error
    print(f"{'BUG' if is_bug else 'OK'}: {reply_count} of 10 pings were answered, with error "
          f"{error!r}; h1's namespace has {run_command('ip -brief link show type tun', 'h1')!r}")
    return int(is_bug)


run_in_private_namespaces(run_test)
