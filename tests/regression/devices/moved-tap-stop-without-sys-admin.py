#!/usr/bin/env python3
"""A TAP device in its guest's namespace must work after `systemctl stop` and `start`.

overlayd has the capabilities of the shipped unit, and gets no stored descriptor, because systemd
closes those at a stop. --control adds CAP_SYS_ADMIN.
"""

import signal
import time

from device_fleet import (BIN_DIRECTORY, Fleet, SetupError, count_ping_replies, format_vm,
                          run_in_private_namespaces)


def run_test(is_control):
    def start_restricted_host():
        capabilities = "-all,+net_admin,+net_raw" + (",+sys_admin" if is_control else "")
        fleet.start_service("h1", [
            "nsenter", "--net=/run/netns/h1", "setpriv", f"--bounding-set={capabilities}",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml"])

    fleet = Fleet(2, [format_vm(1, 1), format_vm(2, 2)])
    start_restricted_host()
    fleet.start_host(2)
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    time.sleep(1.5)
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 before the stop")
    fleet.stop_host(1, signal.SIGTERM)
    start_restricted_host()
    time.sleep(5)
    reply_count = count_ping_replies(2, 1, 10)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 10 pings answered 5 s after the "
          f"start, status error {fleet.get_status(1).get('error')!r}")
    return int(reply_count == 0)


run_in_private_namespaces(run_test)
