#!/usr/bin/env python3
"""After a restore of etcd from a snapshot that precedes a wave, `rollback --hand-back` skips
that wave's hosts and exits 0.

The restore follows docs/maintenance.md, with a current export. With --control, the snapshot is
saved after the wave.
"""

from harness import LinuxGuest, poll_until, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    fleet.create_hosts(2)
    guests = [LinuxGuest(host) for host in fleet.hosts]
    fleet.join_hosts()
    fleet.save_backup()
    fleet.adopt_in_one_wave()
    if is_control:
        fleet.save_backup()
    fleet.run_overlayctl("network", "add", "shop", "--vni=7", "--wait")
    fleet.wait_for_vm(LinuxGuest(fleet.hosts[0]))
    export = fleet.run_overlayctl("export").stdout

    fleet.restore_etcd()
    fleet.apply_text(export, "--wait", "--skip-absent")
    fleet.run_overlayctl("wait")
    print(fleet.run_overlayctl("status", "--hosts").stdout)

    result = fleet.run_overlayctl("rollback", "--hand-back", check=False)
    print(f"rollback --hand-back: exit status {result.returncode}\n{result.output}")
    adopted = [name for name, owner in fleet.list_owners().items() if owner == "overlayd"]
    if result.returncode != 0 or not adopted:
        return False, f"the command exited {result.returncode}, and the adopted hosts are {adopted}"
    for host in fleet.hosts:
        host.stop_daemon()
    is_cut_off = poll_until(lambda: not guests[0].can_ping(guests[1].ipv4), 10) and not poll_until(
        lambda: guests[0].can_ping(guests[1].ipv4), 10)
    return True, (f"the command exited 0, but overlayd still had the traffic of {adopted}; after "
                  f"it was stopped, the guests are {'cut off' if is_cut_off else 'reachable'}")


run_scenario(run_test, JoinedFleet)
