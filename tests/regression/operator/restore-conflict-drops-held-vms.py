#!/usr/bin/env python3
"""One interface name that a host has reused since the snapshot makes the `apply` of a
restore discard the VMs in all hosts' tables. It prints no warning, and exits 0.

After the snapshot, a VM with a tag on h1 is deleted, and a new VM gets its port's name, as under
Proxmox. Two other new guests exchange datagrams between h2 and h3. The restore uses
`export --stale`, as docs/maintenance.md describes. With --control, the new VM on h1 has another
port name.
"""

import time

from harness import DatagramStream, Layout, LinuxGuest, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second, third = fleet.create_hosts(3, Layout(has_libvirt_addresses=False))
    old_guest = LinuxGuest(first, port="tap101i0")
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    old_name = fleet.find_vm(old_guest)["name"]
    fleet.run_overlayctl("vm", "set-tags", old_name, 10, "--wait")
    fleet.save_backup()

    old_guest.delete_guest()
    fleet.run_overlayctl("vm", "remove", old_name, "--wait")
    fleet.wait_for_vm(LinuxGuest(first, port="tap102i0" if is_control else old_guest.port))
    guests = [LinuxGuest(second, vni=200), LinuxGuest(third, vni=200)]
    for guest in guests:
        fleet.wait_for_vm(guest)
    stream = DatagramStream(*guests, frames_per_second=100)
    stream.wait_for_progress()

    fleet.restore_etcd()
    text = fleet.run_overlayctl("export", "--stale").stdout
    result = fleet.apply_text(text, "--wait", "--skip-absent", check=False)
    print(f"apply: exit status {result.returncode}\n{result.output}")
    print(*(line for line in fleet.read_log("controller").splitlines() if "cannot recover" in line))
    time.sleep(8)
    report = stream.finish_stream(2)
    return bool(report.lost), (f"{len(report.lost)} of {report.sent_count} datagrams between h2 "
                               f"and h3 were lost, with a gap of {report.max_gap_s:.1f} s")


run_scenario(run_test, JoinedFleet)
