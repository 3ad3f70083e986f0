#!/usr/bin/env python3
"""A host that has been live since its reboot must survive a crash without anybody's help.

h1 reboots while the controller is down, and its witness h2 confirms its tables. h1 is then cut off
and its overlayd crashes. --control leaves out the reboot.
"""
import time

from core_setup import CoreFleet
from harness import UdpFrameStream, poll_until, run_scenario


def test_crash_after_reboot(fleet, is_control):
    host, witness = fleet.add_next_host(), fleet.add_next_host()
    source, destination = fleet.add_vm(host), fleet.add_vm(host)
    fleet.add_vm(witness)
    fleet.start_fleet("switched")
    fleet.kill_controllers()
    if not is_control:
        host.cut_power()
        host.start_daemon()
    time.sleep(3)
    has_copy = (host.runtime_directory / "state-copy").exists()
    fleet.underlay.set_rules("drop")
    host.kill_daemon()
    host.daemon = host.launch_daemon()
    is_live = poll_until(host.is_live, 10)
    stream = UdpFrameStream(source, destination)
    time.sleep(1)
    result = stream.finish_stream(1)
    return not is_live, (f"live after the crash: {is_live}, state-copy existed: {has_copy}, "
                         f"{result['delivered']} of {result['sent']} local frames arrived")


run_scenario(test_crash_after_reboot, CoreFleet)
