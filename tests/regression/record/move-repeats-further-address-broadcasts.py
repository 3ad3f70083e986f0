#!/usr/bin/env python3
"""A VM migrates between two adopted hosts, without any fault. A guest of a kernel VXLAN host
broadcasts from an address in its `extra_macs`, and the VM must get each broadcast once. With
--gateway, the sender is the network's gateway and the address is unlisted. With --control, the
sender uses its primary address."""

import sys
import time
import types

from harness import SetupError, run_scenario
from recorded_fleet import RecordedFleet, Vm

FURTHER_MAC = bytes([2, 1, 0, 0, 0, 1])
FRAMES_PER_S = 4000
MOVE_COUNT = 4


def test_move(fleet, is_control):
    fleet.create_fleet(3)
    first_host, second_host, kernel_host = fleet.hosts
    vm, sender = Vm(fleet, 100, 1, first_host, []), Vm(fleet, 100, 2, kernel_host, [])
    fleet.start_hosts({100: ""})
    options = (["--gateway", "true"] if "--gateway" in sys.argv
               else ["--extra-macs", FURTHER_MAC.hex(":")])
    fleet.run_overlayctl("vm", "set", sender.name, *options, "--wait")
    fleet.adopt_hosts([first_host, second_host])
    source = types.SimpleNamespace(index=sender.index, ipv4=sender.ipv4,
                                   mac=sender.mac if is_control else FURTHER_MAC)
    fleet.add_flow(source, None, FRAMES_PER_S, name="broadcast")
    for host in [second_host, first_host] * (MOVE_COUNT // 2):
        time.sleep(0.5)
        if not vm.migrate_guest(host, downtime_s=0.1):
            raise SetupError("the libvirt hook has cancelled the migration")
        fleet.run_overlayctl("wait", "--moves")
    checker = fleet.judge_record(1)
    kinds = [entry.kind for entry in checker.violations if entry.kind != "late"]
    return bool(kinds), (
        f"in {MOVE_COUNT} moves, the VM got {kinds.count('repeated')} broadcasts twice, "
        f"and {len(kinds) - kinds.count('repeated')} were lost or reordered")


run_scenario(test_move, RecordedFleet, timeout_s=115)
