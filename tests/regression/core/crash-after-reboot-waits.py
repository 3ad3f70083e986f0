#!/usr/bin/env python3
"""A host that has been live since its reboot must survive a crash without anybody's help.

h1 reboots while the controller is down, and its witness h2 confirms its tables. h1 is then cut off
and its overlayd crashes. --control leaves out the reboot.
"""
import sys
import time

sys.dont_write_bytecode = True
from fleet import Stream, run_test, wait_until  # noqa: E402


def test_crash_after_reboot(fleet, is_control):
    host, witness = fleet.add_host(), fleet.add_host()
    source, destination = fleet.add_vm(host), fleet.add_vm(host)
    fleet.add_vm(witness)
    fleet.start_fleet("switched")
    fleet.stop_controller()
    if not is_control:
        host.cut_power()
        host.start_daemon()
    time.sleep(3)
    has_copy = (host.runtime_directory / "state-copy").exists()
    fleet.set_underlay_rules("drop")
    host.stop_daemon()
    host.process = host.launch_daemon()
    is_live = wait_until(host.is_live, 10)
    stream = Stream(source, destination)
    time.sleep(1)
    result = stream.finish_stream(1)
    return not is_live, (f"live after the crash: {is_live}, state-copy existed: {has_copy}, "
                         f"{result['delivered']} of {result['sent']} local frames arrived")


run_test(test_crash_after_reboot)
