#!/usr/bin/env python3
"""A restore cuts off the VMs of a host that has joined since the snapshot, and no
command names that host, although its overlayd and its agent keep connecting.

The restore uses `export --stale`, as docs/maintenance.md describes. With --control, the host joins
before the snapshot.
"""

import time

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    first, _ = fleet.create_hosts(2)
    guest = LinuxGuest(first)
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.save_backup()
    later_host = fleet.add_host(3)
    later_guest = LinuxGuest(later_host)
    fleet.join_hosts(later_host)
    fleet.adopt_in_one_wave()
    if is_control:
        fleet.save_backup()
    fleet.wait_for_vm(LinuxGuest(first))
    guest.wait_for_ping(later_guest.ipv4)

    fleet.restore_etcd()
    time.sleep(5)
    output = fleet.run_overlayctl("status").output
    text = fleet.run_overlayctl("export", "--stale").stdout
    result = fleet.apply_text(text, "--wait", "--skip-absent", check=False)
    time.sleep(3)
    is_reachable = poll_until(lambda: guest.can_ping(later_guest.ipv4), 20)
    output += result.output + fleet.run_overlayctl("status").output
    print(output)
    if is_reachable or later_host.name in output:
        return False, "h3's guest is reachable" if is_reachable else "a command has named h3"
    return True, (f"apply exited {result.returncode}, h3's guest was still cut off 23 s later, and "
                  "neither apply nor status named h3")


run_scenario(run_test, JoinedFleet)
