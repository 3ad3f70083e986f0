#!/usr/bin/env python3
"""overlayd of a move's new host is paused for 4 s, from just before the guest's switch-over. That
is shorter than every timeout, and both hosts reach the controller, so no frame for the VM may be
lost. With --control, the same pause begins after the move has ended."""

import threading
import time

from harness import SetupError, run_scenario
from recorded_fleet import RecordedFleet, Vm

PAUSE_S = 4


def test_pause(fleet, is_control):
    fleet.create_fleet(3)
    old_host, new_host, third_host = fleet.hosts
    vm, sender = Vm(fleet, 100, 1, old_host), Vm(fleet, 100, 2, third_host)
    fleet.start_hosts({})
    fleet.adopt_hosts()
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    fleet.add_flow(sender, vm, 200, name="udp")
    time.sleep(1)

    def pause_new_host():
        with fleet.record_event("short_pause", hosts=[new_host.index]):
            fleet.pause_process(new_host.daemon, PAUSE_S)

    pause = threading.Thread(target=pause_new_host)
    if not vm.migrate_guest(new_host, on_prepared=(lambda: None) if is_control else pause.start):
        raise SetupError("the libvirt hook has cancelled the migration")
    if is_control:
        fleet.run_overlayctl("wait", "--moves")
        pause.start()
    pause.join()
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(3)
    checker = fleet.judge_record()
    kinds = [entry.kind for entry in checker.violations if entry.kind != "late"]
    return bool(kinds), (f"of the frames from a third host, {kinds.count('lost')} were lost and "
                         f"{len(kinds) - kinds.count('lost')} repeated or reordered; the old host "
                         f"counts {old_host.get_drops()}")


run_scenario(test_pause, RecordedFleet, timeout_s=115)
