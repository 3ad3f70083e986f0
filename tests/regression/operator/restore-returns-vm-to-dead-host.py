#!/usr/bin/env python3
"""The `apply` of a restore puts a running VM back on the dead host that it had at the
snapshot, although the tables of its present host, which has rejoined, list it.

The restore uses `export --stale`, as docs/maintenance.md describes. With --control, the old host
stays alive.
"""

import time

from harness import DatagramStream, LinuxGuest, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, second, third = fleet.create_hosts(3)
    sender, old_guest = LinuxGuest(first), LinuxGuest(third)
    second.create_network(100)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.save_backup()
    if is_control:
        old_guest.delete_guest()
    else:
        third.power_off()
        fleet.run_overlayctl("evict", third.name, "--wait", "--skip-absent")
    receiver = LinuxGuest(second, mac=old_guest.mac)
    fleet.wait_for_vm(receiver)
    # The inventory has the VM's new host before h1's tables do.
    sender.wait_for_ping(receiver.ipv4)
    stream = DatagramStream(sender, receiver, frames_per_second=100)
    stream.wait_for_progress()

    fleet.restore_etcd()
    text = fleet.run_overlayctl("export", "--stale").stdout
    print(fleet.apply_text(text, "--wait", "--skip-absent", check=False).output)
    time.sleep(22)
    report = stream.finish_stream(2)
    return bool(report.lost), (f"{len(report.lost)} of {report.sent_count} datagrams were lost, "
                               f"with a gap of {report.max_gap_s:.1f} s")


run_scenario(run_test, JoinedFleet)
