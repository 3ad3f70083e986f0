#!/usr/bin/env python3
"""overlayd of a move's old host is paused for 1.5 s across the guest's switch-over, while a guest
of a kernel VXLAN host sends to the VM. That flow must keep its order. With --control, there is no
pause.

--crash kills overlayd instead, and pauses the next process during its start."""

import subprocess
import sys
import threading
import time

from harness import run_scenario, wait_until
from recorded_fleet import RecordedFleet, Vm

MOVE_COUNT, PAUSE_S, TEST_DURATION_S = 10, 1.5, 45


def stall_daemon(fleet, host):
    with fleet.record_event("pause", hosts=[host.index]):
        if "--crash" in sys.argv:
            host.kill_daemon()
            host.start_daemon(waits=False)
            time.sleep(0.07)
        fleet.pause_process(host.daemon, PAUSE_S)
        wait_until(host.is_live, f"{host.name} is live")


def record_entry_changes(fleet, host, vm):
    monitor = host.start_process("monitor", "stdbuf", "-oL", "bridge", "monitor", "fdb",
                                 stdout=subprocess.PIPE, text=True)
    for line in monitor.stdout:
        if vm.mac.hex(":") in line and " dst " in line:
            fleet.add_event("kernel_entry", text=line.strip())


def test_move(fleet, is_control):
    fleet.create_fleet(3)
    vm, sender = Vm(fleet, 100, 1, fleet.hosts[0]), Vm(fleet, 100, 2, fleet.hosts[2])
    fleet.start_hosts({})
    fleet.adopt_hosts(fleet.hosts[:2])
    flow = fleet.add_flow(sender, vm, 1000, name="to the VM")
    fleet.add_flow(vm, sender, 300, name="from the VM")
    fleet.add_flow(vm, None, 100, name="broadcast")
    threading.Thread(target=record_entry_changes, args=(
        fleet, sender.host, vm), daemon=True).start()
    deadline, move_count = time.monotonic() + TEST_DURATION_S, 0
    while move_count < MOVE_COUNT and time.monotonic() < deadline:
        time.sleep(0.5)
        stall = threading.Thread(target=stall_daemon, args=(fleet, vm.host))
        vm.migrate_guest(fleet.hosts[1 - vm.host.index], copy_s=0.4, old_port_lifetime_s=0.1,
                         on_prepared=(lambda: None) if is_control else stall.start)
        if stall.ident:
            stall.join()
        fleet.run_overlayctl("wait", "--moves")
        move_count += 1
    checker = fleet.judge_record()
    count = sum(entry.kind == "reordered" and entry.flow == flow for entry in checker.violations)
    return count > 0, f"{count} frames to the VM were reordered in {move_count} moves"


run_scenario(test_move, RecordedFleet, timeout_s=115)
