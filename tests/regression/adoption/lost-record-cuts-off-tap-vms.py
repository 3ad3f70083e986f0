#!/usr/bin/env python3
"""B1, RS7: an adopted host that has only `tap` VMs must receive VXLAN after it lost its state.

h1's last adopted VM is replaced by a `tap` VM. Its state directory is emptied, overlayd restarts,
and later the host reboots. With --empty-disk, it then reboots again with an empty state directory.
With --control, the state directory stays.
"""

import shutil
import sys
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import SetupError, count_delivered, run_scenario, wait_for_delivery

GUEST_MAC = "52:54:00:00:00:07"


def start_guest(host):
    host.run_shell("ip link add br900 up type bridge; ip link set tap7 master br900")
    return TapGuest(host, 900, GUEST_MAC, "vnet7")


def check_delivery(fleet, is_control):
    retired, client = fleet.create_guests(1, 2)
    host = retired.host
    fleet.apply_guests(retired, client)
    fleet.adopt_hosts(*fleet.hosts)
    retired.stop_guest()
    fleet.run_overlayctl("vm", "remove", retired.port, "--wait")
    fleet.run_overlayctl("vm", "add", "guest", "--network", "vni-100", "--host", "h1", "--mac",
                         GUEST_MAC, "--port", "tap", "--interface", "tap7", "--wait")
    guest = start_guest(host)
    host.stop_daemon()
    if not is_control:
        shutil.rmtree(host.state_directory)
    host.start_daemon()
    wait_for_delivery(client, guest)
    time.sleep(3)
    if count_delivered(client, guest) != 20:
        raise SetupError("the guest loses frames before the reboot")
    has_record = (host.state_directory / "adoption.json").exists()
    counts = []
    for removes_state in (False, not is_control) if "--empty-disk" in sys.argv else (False,):
        guest.stop_guest()
        host.reboot_kernel()
        if removes_state:
            shutil.rmtree(host.state_directory)
        host.create_bridge(100)
        host.start_daemon()
        guest = start_guest(host)
        time.sleep(10)
        counts += [count_delivered(client, guest), count_delivered(guest, client)]
    return set(counts) != {20} or not has_record, (
        f"adoption.json exists: {has_record}; of 20 frames to and from the guest, 10 s after each "
        f"reboot, {counts} arrived; error: {host.get_status()['error']!r}")


run_scenario(check_delivery, AdoptionFleet)
