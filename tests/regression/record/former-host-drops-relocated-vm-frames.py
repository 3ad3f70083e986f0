#!/usr/bin/env python3
"""A VM is shut down and started on another adopted host, while overlayd of its former host is
paused for 0.6 s. The VM's frames for a guest of the former host must wait, and then arrive. With
--control, the receiver and the paused overlayd are on a third host."""

import signal
import time

from harness import SetupError, run_scenario
from recorded_fleet import RecordedFleet, Vm

RESTART_COUNT = 6
PAUSE_AFTER_START_S = 0.5


def test_restart(fleet, is_control):
    fleet.create_fleet(3)
    hosts = fleet.hosts
    vm = Vm(fleet, 100, 1, hosts[0], [])
    peers = [Vm(fleet, 100, 2 + host.index, host, []) for host in hosts]
    fleet.start_hosts({100: ""})
    fleet.adopt_hosts()
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    for peer in peers[2:] if is_control else peers[:2]:
        fleet.add_flow(vm, peer, 200, name="udp")
    for new_host in [hosts[1], hosts[0]] * (RESTART_COUNT // 2):
        time.sleep(1.5)
        paused_host = hosts[2] if is_control else vm.host
        vm.stop_guest()
        time.sleep(0.5)
        vm.host = new_host
        with fleet.record_event("short_pause", hosts=[paused_host.index]):
            paused_host.daemon.send_signal(signal.SIGSTOP)
            if not vm.start_guest():
                raise SetupError("the libvirt hook has cancelled the start")
            time.sleep(PAUSE_AFTER_START_S)
            paused_host.daemon.send_signal(signal.SIGCONT)
    time.sleep(1)
    violations = [entry for entry in fleet.judge_record().violations if entry.kind != "late"]
    return bool(violations), (
        f"in {RESTART_COUNT} restarts, {len(violations)} of the VM's frames were lost, repeated "
        f"or reordered; the hosts count {[host.get_drops() for host in hosts]}")


run_scenario(test_restart, RecordedFleet, timeout_s=115)
