#!/usr/bin/env python3
"""A TAP device in its guest's namespace must work after `systemctl stop` and `start`.

overlayd has the capabilities of the shipped unit, and gets no stored descriptor, because systemd
closes those at a stop. --control adds CAP_SYS_ADMIN.
"""

import signal
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, SetupError, run_isolated


def run_test(is_control):
    def start_restricted_host():
        capabilities = "-all,+net_admin,+net_raw" + (",+sys_admin" if is_control else "")
        fleet.get_host("h1").start_command([
            "nsenter", "--net=/run/netns/h1", "setpriv", f"--bounding-set={capabilities}",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml"])

    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    start_restricted_host()
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    time.sleep(1.5)
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 before the stop")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    start_restricted_host()
    time.sleep(5)
    reply_count = count_ping_replies(2, 1, 10)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 10 pings answered 5 s after the "
          f"start, status error {fleet.get_host(1).get_status().get('error')!r}")
    return int(reply_count == 0)


run_isolated(run_test)
