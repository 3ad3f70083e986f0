#!/usr/bin/env python3
"""An adopted host reboots with an empty state directory, as after a reinstallation.

With --control, the state directory is intact.
"""

import shutil

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery


def check_reboot(fleet, is_control):
    first, second = fleet.create_hosts(2)
    for host in fleet.hosts:
        host.create_bridge(100)
    local = TapGuest(first, 100, "52:54:00:00:00:01", "vnet0")
    denied = TapGuest(first, 100, "52:54:00:00:00:03", "vnet1")
    remote = TapGuest(second, 100, "52:54:00:00:00:02", "vnet0")
    fleet.apply_entries(
        format_network(100, 'rules = [{ source_tag = 9, action = "deny" }]'),
        format_vm("local", local),
        format_vm("denied", denied, "tags = [9]"),
        format_vm("remote", remote),
    )
    fleet.adopt_hosts(first, second)
    wait_for_delivery(remote, local)

    local.stop_guest()
    denied.stop_guest()
    first.reboot_kernel()
    if not is_control:
        shutil.rmtree(first.state_directory)
    first.create_bridge(100)
    first.start_daemon()
    local, denied = (TapGuest(first, 100, guest.mac, guest.port) for guest in (local, denied))
    stage_result = fleet.run_overlayctl(
        "--timeout", 15, "stage", "switched", "--all", "--wait", check=False
    )
    poll_until(lambda: count_delivered(local, remote, 1) == 1, 10)
    counts = (
        count_delivered(remote, local),
        count_delivered(local, remote),
        count_delivered(denied, local),
    )
    error = first.get_status()["error"]
    print(fleet.run_overlayctl("status").stdout)
    return counts != (20, 20, 0) and error == "", (
        f"{counts[0]} of 20 inbound, {counts[1]} of 20 "
        f"outbound and {counts[2]} of 20 denied frames "
        f"delivered; the host's error is {error!r}, and `stage switched --wait` exited "
        f"{stage_result.returncode}"
    )


run_scenario(check_reboot, AdoptionFleet)
