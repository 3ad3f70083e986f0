#!/usr/bin/env python3
"""`overlayd-geneve` without `vxlan_receive_port` must adopt its host with an empty state directory.

The host of a finalized fleet reboots into that build. With --control, the state directory is kept.
"""

import shutil

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, poll_until, run_scenario

ADOPTION_TIMEOUT_S = 20


def check_reboot(fleet, is_control):
    local, remote = fleet.create_guests(1, 2)
    host = local.host
    fleet.apply_guests(local, remote)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait")
    fleet.run_overlayctl("finalize", "--wait")
    local.stop_guest()
    host.reboot_kernel()
    if not is_control:
        shutil.rmtree(host.state_directory)
    host.config_path.write_text(
        host.config_path.read_text().replace("vxlan_receive_port = 14789\n", ""))
    host.create_bridge(100)
    host.start_daemon(build="overlayd-geneve")
    local = TapGuest(host, 100, local.mac, local.port)
    is_served = poll_until(
        lambda: count_delivered(remote, local) == count_delivered(local, remote) == 20,
        ADOPTION_TIMEOUT_S)
    return not is_served, (
        f"frames pass in both directions: {is_served}; h1's error: {host.get_status()['error']!r}")


run_scenario(check_reboot, AdoptionFleet)
