#!/usr/bin/env python3
"""A running overlayd must replace a device keeper that has ended (docs/datapath.md, TAP ports).

The keeper gets SIGTERM, as from a restart of overlay-devices.service, while overlayd still has the
moved device open. overlayd is stopped and started 8 s later. With --control, the keeper keeps
running.
"""

import os
import signal
import time
from pathlib import Path

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, SetupError, run_isolated, wait_until


def find_keeper_pids():
    """/proc is that of the test's private PID namespace."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/comm"):
        try:
            if path.read_text() == "overlay-devices\n":
                pids.append(int(path.parent.name))
        except OSError:
            continue
    return pids


def run_test(is_control):
    def start_restricted_host():
        fleet.get_host("h1").start_command([
            "nsenter", "--net=/run/netns/h1", "setpriv", "--bounding-set=-all,+net_admin,+net_raw",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h1/overlayd.toml"])

    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    start_restricted_host()
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    wait_until(find_keeper_pids, "the keeper runs")
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 before the stop")
    if not is_control:
        os.kill(find_keeper_pids()[0], signal.SIGTERM)
    time.sleep(8)
    earlier_error = fleet.get_host(1).get_status().get("error")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    start_restricted_host()
    time.sleep(3)
    reply_count = count_ping_replies(2, 1, 10)
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 10 pings answered after the start; "
          f"status error {earlier_error!r} before the stop, and "
          f"{fleet.get_host(1).get_status().get('error')!r} after the start")
    return int(reply_count == 0)


run_isolated(run_test)
