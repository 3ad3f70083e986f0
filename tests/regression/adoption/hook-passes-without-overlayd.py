#!/usr/bin/env python3
"""The libvirt hook's command runs on a rebooted adopted host whose overlayd has not started.

With --control, overlayd has run once since the reboot, and is stopped again.
"""

import time

from adoption_setup import AdoptionFleet, TapGuest, format_network, format_vm
from harness import BIN_DIRECTORY, count_delivered, run_scenario


def run_hook(guest):
    domain_xml = (f"<domain><devices><interface type='bridge'><mac address='{guest.mac}'/>"
                  f"<source bridge='br{guest.vni}'/></interface></devices></domain>")
    return guest.host.run_command(BIN_DIRECTORY / "overlay-adopt", "wait-for-ports", "--timeout", 2,
                                  "--runtime-directory", guest.host.runtime_directory,
                                  input_text=domain_xml, check=False).returncode


def check_hook(fleet, is_control):
    (host,) = fleet.create_hosts(1, uses_default_paths=True)
    host.create_bridge(100)
    guests = [TapGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}") for index in (1, 2)]
    fleet.apply_entries(
        format_network(100, 'default = "deny"'), *(format_vm(guest.port, guest) for guest in guests)
    )
    fleet.adopt_hosts(host)
    for guest in guests:
        guest.stop_guest()
    host.reboot_kernel()
    host.create_bridge(100)
    if is_control:
        host.start_daemon()
        host.stop_daemon()

    exit_statuses = [run_hook(guest) for guest in guests]
    if all(exit_statuses):
        return False, f"the hook cancelled both starts with exit statuses {exit_statuses}"
    guests = [TapGuest(host, 100, guest.mac, guest.port) for guest in guests]
    time.sleep(1.5)
    return True, (f"the hook exited {exit_statuses} without a running overlayd, and "
                  f"{count_delivered(*guests)} of 20 denied frames passed between the two guests")


run_scenario(check_hook, AdoptionFleet)
