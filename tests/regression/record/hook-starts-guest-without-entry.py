#!/usr/bin/env python3
"""libvirt starts a guest on an adopted host that reports its ports, while the controller is paused
for 3 s. The hook must delay the start until overlayd is ready for the port, so that the frames
which are sent to the running guest arrive, as under kernel VXLAN. With --control, no host is
adopted."""

import threading
import time

from harness import run_scenario
from recorded_fleet import RecordedFleet, Vm


def test_start(fleet, is_control):
    fleet.create_fleet(2)
    first, second = fleet.hosts
    senders = [Vm(fleet, 100, 1, first), Vm(fleet, 100, 2, second)]
    fleet.start_hosts({})
    if not is_control:
        fleet.adopt_hosts()
    fleet.add_flow(*senders, 10, name="background")
    time.sleep(1)
    pause = threading.Thread(target=fleet.pause_process, args=(fleet.services["controller0"], 3))
    pause.start()
    vm = Vm(fleet, 100, 3, first)
    if vm.start_guest():
        for sender in senders:
            fleet.add_flow(sender, vm, 100, name="to the new VM")
    pause.join()
    time.sleep(4)
    checker = fleet.judge_record()
    lost_count = sum(entry.kind.startswith("lost") for entry in checker.violations)
    return (lost_count > 0,
            f"{lost_count} frames that were sent after the hook had returned were lost")


run_scenario(test_start, RecordedFleet, timeout_s=115)
