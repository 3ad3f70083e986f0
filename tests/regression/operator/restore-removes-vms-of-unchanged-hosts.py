#!/usr/bin/env python3
"""The `apply` that completes a restore removes the reported VMs of every host whose tables
have not changed since the snapshot, although the snapshot and the rejoined hosts have them.

The file lists only the hosts, which docs/inventory.md permits. The store loses one new VM on h1.
Two guests exchange datagrams between hosts that hear nothing of that VM. With --control, those
hosts get a new VM after the snapshot too.
"""

import time

from harness import DatagramStream, LinuxGuest, SetupError, format_inventory, run_scenario
from joined_fleet import JoinedFleet

HOST_COUNT = 8


def add_vm(fleet, host):
    """Returns the hosts whose table revision stays the same."""
    fleet.wait_for_vm(LinuxGuest(host, vni=200))
    time.sleep(1.5)
    revision = fleet.get_status()["revision"]
    return [other for other in fleet.hosts if other.get_status()["applied_revision"] < revision]


def run_test(fleet, is_control):
    hosts = fleet.create_hosts(HOST_COUNT)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    text = format_inventory(fleet.read_inventory()["host"])
    unchanged_hosts = add_vm(fleet, hosts[0])[:2]
    if len(unchanged_hosts) < 2:
        raise SetupError("a change on h1 reaches nearly all hosts")
    guests = [LinuxGuest(host) for host in unchanged_hosts]
    for guest in guests:
        fleet.wait_for_vm(guest)
    if "no change" not in fleet.apply_text(text, "--wait").stdout:
        raise SetupError("the file differs from the inventory before the restore")
    stream = DatagramStream(*guests, frames_per_second=100)
    stream.wait_for_progress()

    fleet.save_backup()
    for host in [hosts[0], *(unchanged_hosts if is_control else [])]:
        add_vm(fleet, host)
    fleet.restore_etcd()
    print(fleet.apply_text(text, "--wait", "--skip-absent", check=False).output)
    time.sleep(8)
    report = stream.finish_stream(2)
    return bool(report.lost), (f"{len(report.lost)} of {report.sent_count} datagrams were lost, "
                               f"with a gap of {report.max_gap_s:.1f} s")


run_scenario(run_test, JoinedFleet)
