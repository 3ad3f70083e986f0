#!/usr/bin/env python3
"""A VM that migrates to a host whose overlayd is down stays unreachable after the restart.

The destination has a VM with rules, and its overlayd is down while Proxmox migrates a guest with
`firewall=1`. So the port filter drops QEMU's announcements on the new firewall bridge. Both agents
run, and report that the old port has gone and that the new one runs. The move still stays armed,
and the guest, an idle server, gets not even the ARP request that it would answer. With --control,
overlayd restarts before the migration. With --pause, it gets SIGSTOP instead of SIGKILL.
"""

import signal
import sys
import time

from cloud_setup import CloudFleet, join_host, require, wait_for_vm
from harness import BROADCAST_MAC, TapGuest, count_delivered, poll_until, run_scenario, wait_until
from proxmox_setup import FIREWALL_LAYOUT, ProxmoxCluster, start_qemu

TIMEOUT_S = 40
# The delays before QEMU's five RARP requests.
ANNOUNCEMENT_DELAYS_S = (0, 0.05, 0.15, 0.25, 0.35)


def run_test(fleet, is_control):
    is_paused = "--pause" in sys.argv
    source, destination = fleet.create_hosts(2, FIREWALL_LAYOUT)
    cluster = ProxmoxCluster(fleet)
    for host in fleet.hosts:
        host.create_network(100)
        join_host(host)
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100",
                         "--default=deny", "--rule=allow:1:1", "--default-tags=1")
    vm, peer = TapGuest(source), TapGuest(destination)
    for guest in (vm, peer):
        cluster.write_guest(guest, guest.host)
        wait_for_vm(guest)
    require(poll_until(lambda: count_delivered(peer, vm, 1), 10), "the VM gets its peer's frames")

    def restore_daemon():
        if is_paused:
            destination.daemon.send_signal(signal.SIGCONT)
        else:
            destination.start_daemon()

    if is_paused:
        destination.daemon.send_signal(signal.SIGSTOP)
    else:
        destination.kill_daemon()
    if is_control:
        restore_daemon()
    cluster.write_guest(vm, source, is_locked=True)
    migrated = start_qemu(destination, vm)
    poll_until(lambda: fleet.get_status()["moving_vms"], 5)
    time.sleep(0.5)
    cluster.write_guest(vm, destination, is_locked=True)
    for delay_s in ANNOUNCEMENT_DELAYS_S:
        time.sleep(delay_s)
        migrated.announce_address()
    vm.delete_guest()
    cluster.write_guest(vm, destination)
    if not is_control:
        restore_daemon()
    wait_until(destination.is_live, "overlayd on the destination is live")

    def gets_broadcast():
        return count_delivered(peer, migrated, 1, destination_mac=BROADCAST_MAC)

    if poll_until(lambda: gets_broadcast() and count_delivered(peer, migrated, 1), TIMEOUT_S):
        return False, "the migrated VM gets its peer's broadcasts and unicast frames"
    moving_vms = fleet.get_status()["moving_vms"]
    migrated.announce_address()
    return True, (f"the migrated VM has got no frame for {TIMEOUT_S} s since overlayd returned; "
                  f"moving VMs: {moving_vms}; reachable once it sends: "
                  f"{bool(poll_until(gets_broadcast, 10))}")


run_scenario(run_test, CloudFleet)
