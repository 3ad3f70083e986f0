#!/usr/bin/env python3
"""A TAP device that was moved into its guest's namespace must work after overlayd restarts.

--control gives the guest a macvlan device above the TAP device instead.
"""

import signal
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated, run_shell


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.start_hosts()
    fleet.attach_guest(1, 1, moves_device=not is_control)
    fleet.attach_guest(2, 2)
    time.sleep(1.5)
    if error := fleet.get_host(1).get_status().get("error"):
        print(f"OK: overlayd reports the moved device as an error: {error}")
        return 0
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 before the restart")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    fleet.get_host(1).start_daemon()
    time.sleep(10)
    reply_count = count_ping_replies(2, 1, 20)
    error = fleet.get_host(1).get_status().get("error")
    print("host:", run_shell("ip -brief link show type tun", "h1"), end="")
    print("guest:", run_shell("ip -brief link | grep -v ^lo", "vm1"), end="")
    print(fleet.run_overlayctl_line("status", check=False))
    summary = f"{reply_count} of 20 pings answered 10 s after the restart, status error {error!r}"
    if reply_count == 0 and not error:
        print(f"BUG: {summary}")
        return 1
    print(f"OK: {summary}")
    return 0


run_isolated(run_test)
