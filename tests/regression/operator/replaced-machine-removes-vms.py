#!/usr/bin/env python3
"""A dead host is evicted, and a new machine joins under its name with another address.
When the old machine boots again, its agent is admitted as that host, and keeps removing the new
machine's VMs from the inventory.

The controller refuses the old machine's overlayd for its address, but not its agent. With
--control, the new machine has another name.
"""

import time

from harness import DatagramStream, LinuxGuest, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    peer, old_machine = fleet.create_hosts(2)
    sender = LinuxGuest(peer)
    LinuxGuest(old_machine)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    old_machine.power_off()
    fleet.run_overlayctl("evict", old_machine.name, "--wait")

    fleet.hosts.remove(old_machine)
    new_machine = fleet.add_host(3)
    receiver = LinuxGuest(new_machine)
    new_machine.inventory_name = new_machine.name if is_control else old_machine.name
    fleet.join_hosts(new_machine)
    fleet.adopt_in_one_wave()
    stream = DatagramStream(sender, receiver, frames_per_second=100)
    stream.wait_for_progress()
    event_count = len(fleet.read_audit_events())

    old_machine.power_on()
    old_machine.start_reporting_agent()
    old_machine.start_daemon(waits=False)
    time.sleep(20)
    print(fleet.run_overlayctl("status", "--hosts").stdout)
    report = stream.finish_stream(2)
    removal_count = sum("removed 1 VM" in event["detail"]
                        for event in fleet.read_audit_events()[event_count:])
    return bool(removal_count or report.lost), (
        f"in 20 s the new machine's VM was removed {removal_count} times, and {len(report.lost)} "
        f"of {report.sent_count} datagrams were lost, with gaps of up to {report.max_gap_s:.1f} s")


run_scenario(run_test, JoinedFleet)
