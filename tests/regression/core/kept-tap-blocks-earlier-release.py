#!/usr/bin/env python3
"""BK12: after a restart, releases 0.2.0 and 0.3.0 must attach to a TAP device at the first attempt.

The device keeper holds the device's only open file at that time. With --control, the same release
restarts.
"""
import os
import signal

from fleet import run_test


def test_return(fleet, is_control):
    host = fleet.add_vm(fleet.add_host()).host
    fleet.add_vm(fleet.add_host())
    fleet.start_fleet()
    for variable in ("PREVIOUS_RELEASE", "RELEASE_0_3_0") * 3:
        build = "overlayd" if is_control else os.path.abspath(f"{os.environ[variable]}/overlayd")
        for next_build in (build, "overlayd"):
            host.stop_daemon(signal.SIGTERM)
            host.start_daemon(next_build)
    count = host.read_log().count("cannot create the port")
    return count != 0, f"the port could not be created {count} times in 12 restarts"


run_test(test_return)
