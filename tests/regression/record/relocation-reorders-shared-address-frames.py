#!/usr/bin/env python3
"""A VM is shut down and started on another adopted host, while overlayd of its former host is
paused for 0.9 s. A third host's guest sends to the VM from an address that several VMs list. The
restarted guest must get that flow in order. With --control, only the sender lists the address."""

import signal
import time
import types

from harness import SetupError, run_scenario
from recorded_fleet import RecordedFleet, Vm

SHARED_MAC = bytes([0, 0, 0x5E, 0, 1, 1])
# The result of each restart depends on a race between two threads of the resumed overlayd.
RESTART_COUNT = 16


def test_restart(fleet, is_control):
    fleet.create_fleet(3)
    hosts = fleet.hosts
    vm = Vm(fleet, 100, 1, hosts[0], [])
    *neighbors, sender = [Vm(fleet, 100, 2 + host.index, host, []) for host in hosts]
    fleet.start_hosts({100: ""})
    for router in [sender] if is_control else [sender, *neighbors]:
        fleet.run_overlayctl("vm", "set", router.name, "--extra-macs", SHARED_MAC.hex(":"))
    fleet.adopt_hosts()
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    for neighbor in neighbors:
        fleet.add_flow(neighbor, vm, 100, name="udp")
        # A broadcast of the former host's guest makes the new host pull the retained frames.
        fleet.add_flow(neighbor, None, 100, name="broadcast")
    source = types.SimpleNamespace(index=sender.index, mac=SHARED_MAC, ipv4=sender.ipv4)
    fleet.add_flow(source, vm, 100, name="shared")
    for new_host in [hosts[1], hosts[0]] * (RESTART_COUNT // 2):
        time.sleep(1)
        former_host = vm.host
        vm.stop_guest()
        time.sleep(0.3)
        vm.host = new_host
        with fleet.record_event("short_pause", hosts=[former_host.index]):
            former_host.daemon.send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            if not vm.start_guest(uses_hook=False):
                raise SetupError("the libvirt hook has cancelled the start")
            time.sleep(0.5)
            former_host.daemon.send_signal(signal.SIGCONT)
    time.sleep(1)
    count = [entry.kind for entry in fleet.judge_record().violations].count("reordered")
    return count != 0, f"in {RESTART_COUNT} restarts, {count} frames arrived behind later ones"


run_scenario(test_restart, RecordedFleet, timeout_s=115)
