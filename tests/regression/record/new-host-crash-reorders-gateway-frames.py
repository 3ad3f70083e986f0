#!/usr/bin/env python3
"""overlayd of a move's new host is killed before the switch-over, and started after it. A gateway
on that host sends to the VM from an unlisted address, and the flow must keep its order. With
--control, the gateway uses its primary address."""

import time
import types

from harness import SetupError, run_scenario
from recorded_fleet import RecordedFleet, Vm

UNLISTED_MAC = bytes([2, 1, 0, 0, 0, 1])


def test_crash(fleet, is_control):
    fleet.create_fleet(2)
    old_host, new_host = fleet.hosts
    vm, gateway = Vm(fleet, 100, 1, old_host, []), Vm(fleet, 100, 2, new_host, [])
    fleet.start_hosts({100: ""})
    fleet.run_overlayctl("vm", "set", gateway.name, "--gateway", "true", "--wait")
    fleet.adopt_hosts()
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    source = types.SimpleNamespace(index=gateway.index, ipv4=gateway.ipv4,
                                   mac=gateway.mac if is_control else UNLISTED_MAC)
    fleet.add_flow(source, vm, 200, name="udp")
    time.sleep(1)
    with fleet.record_event("kill", hosts=[new_host.index]):
        if not vm.migrate_guest(new_host, copy_s=0.2, on_prepared=new_host.kill_daemon):
            raise SetupError("the libvirt hook has cancelled the migration")
        new_host.start_daemon()
    fleet.run_overlayctl("wait", "--moves")
    time.sleep(1)
    count = [entry.kind for entry in fleet.judge_record().violations].count("reordered")
    return count != 0, f"{count} frames arrived behind later ones"


run_scenario(test_crash, RecordedFleet, timeout_s=115)
