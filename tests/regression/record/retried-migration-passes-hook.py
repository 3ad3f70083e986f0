#!/usr/bin/env python3
"""A migration fails, and the cloud tries it again while the new host's agent is down. The libvirt
hook must cancel the second migration, or it must be lossless. With --control, the agent is killed 3
s after the first migration has failed, and not during it."""

import time

from harness import run_scenario, wait_until
from recorded_fleet import RecordedFleet, Vm


def test_retry(fleet, is_control):
    fleet.create_fleet(3)
    old_host, new_host, third_host = fleet.hosts
    vm, peer = Vm(fleet, 100, 1, old_host), Vm(fleet, 100, 2, third_host)
    fleet.start_hosts({})
    fleet.adopt_hosts()
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    fleet.add_flow(peer, vm, 100, name="to the VM")
    fleet.add_flow(vm, peer, 100, name="from the VM")
    time.sleep(1)

    def kill_agent():
        new_host.agent.kill()
        fleet.add_event("agent_kill", hosts=[new_host.index])

    vm.migrate_guest(new_host, is_cancelled=True,
                     on_prepared=(lambda: None) if is_control else kill_agent)
    wait_until(lambda: "moving: 0" in fleet.run_overlayctl("status", check=False).stdout,
               "the first move is cancelled")
    time.sleep(3)
    if is_control:
        kill_agent()
    has_migrated = vm.migrate_guest(new_host)
    time.sleep(10)
    new_host.start_agent()
    fleet.add_event("agent_start", hosts=[new_host.index])
    time.sleep(4)
    checker = fleet.judge_record()
    times = [entry.time_ns for entry in checker.violations if entry.kind.startswith("lost")]
    return bool(times), (
        f"the hook "
        f"{'let the second migration pass' if has_migrated else 'cancelled the second migration'}"
        f", and {len(times)} frames from and to the VM were lost over "
        f"{(max(times, default=0) - min(times, default=0)) / 1e9:.1f} s")


run_scenario(test_retry, RecordedFleet, timeout_s=115)
