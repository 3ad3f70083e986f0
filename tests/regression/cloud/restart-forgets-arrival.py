#!/usr/bin/env python3
"""A VM that arrives while its new host's overlayd restarts stays unreachable.

libvirt migrates an idle guest from an unmanaged host to an adopted one, with the hook. The new
host's overlayd is killed after the move is armed, and starts again 8 s after QEMU's announcements.
The classifier has seen those, but the new process does not report the arrival. With --control,
overlayd starts again before the guest resumes. With --adopted-source, the old host is adopted too.
"""

import sys
import time

from cloud_setup import (CloudFleet, create_reporting_hosts, remove_domain, require, run_hook,
                         wait_for_vm, write_domain)
from harness import BROADCAST_MAC, TapGuest, count_delivered, poll_until, run_scenario

TIMEOUT_S = 25
# The delays before QEMU's five RARP requests.
ANNOUNCEMENT_DELAYS_S = (0, 0.05, 0.15, 0.25, 0.35)
# The device keeper holds the queues of a killed overlayd for 6 s.
DOWNTIME_S = 8


def run_test(fleet, is_control):
    source, destination, third = create_reporting_hosts(fleet, 3)
    fleet.adopt_hosts(destination, third, *([source] if "--adopted-source" in sys.argv else []))
    vm, neighbor, peer = guests = [TapGuest(host) for host in fleet.hosts]
    for guest in guests:
        write_domain(guest.host, guest)
        wait_for_vm(guest)
    require(poll_until(lambda: count_delivered(peer, vm, 1), 10), "the VM gets its peer's frames")

    write_domain(source, vm, "migration out")
    migrated = TapGuest(destination, mac=vm.mac)
    write_domain(destination, migrated, "migration in")
    require(run_hook(destination, migrated).returncode == 0, "the hook admits the migration")
    # The guest's memory is being copied.
    time.sleep(1)
    destination.kill_daemon()
    if is_control:
        destination.start_daemon()
    for delay_s in ANNOUNCEMENT_DELAYS_S:
        time.sleep(delay_s)
        migrated.announce_address()
    write_domain(destination, migrated)
    vm.stop_guest()
    remove_domain(source, vm)
    if not is_control:
        time.sleep(DOWNTIME_S)
        destination.start_daemon()

    def count_frames():
        return [count_delivered(sender, migrated, 1, destination_mac=mac)
                for sender in (neighbor, peer) for mac in (migrated.mac, BROADCAST_MAC)]

    if poll_until(lambda: all(count_frames()), TIMEOUT_S):
        return False, "the migrated VM gets unicast and broadcast frames"
    return True, (f"{TIMEOUT_S} s after the restart, the VM gets {count_frames()} of a "
                  "local unicast, "
                  f"a local broadcast, a remote unicast and a remote broadcast; moving VMs: "
                  f"{fleet.get_status()['moving_vms']}")


run_scenario(run_test, CloudFleet)
