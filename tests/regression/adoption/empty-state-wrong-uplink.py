#!/usr/bin/env python3
"""A host that was adopted with `--uplink` reboots with an empty state directory.

Its address is on a device without traffic, as on a routed host. It must forward again. With
--control, the state directory is kept.
"""

import shutil
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import count_delivered, poll_until, run_scenario, wait_for_delivery, wait_until

ADOPTION_TIMEOUT_S = 20


def move_address(host):
    host.run_shell(
        f"ip address flush dev eth0; ip link add vtep0 mtu 1600 up type bridge; "
        f"ip address add {host.address}/32 dev vtep0; "
        f"ip route add 192.0.2.0/24 dev eth0 src {host.address}")


def check_reboot(fleet, is_control):
    local, remote = fleet.create_guests(1, 2)
    host = local.host
    move_address(host)
    fleet.apply_guests(local, remote)
    fleet.adopt_hosts(remote.host)
    host.start_daemon()
    host.run_adopt("take-over", "--uplink", "eth0")
    wait_for_delivery(remote, local)
    local.stop_guest()
    host.reboot_kernel()
    if not is_control:
        shutil.rmtree(host.state_directory)
    move_address(host)
    host.create_bridge(100)
    host.start_daemon()
    local = TapGuest(host, 100, local.mac, local.port)
    # The kernel forwards until overlayd has attached the classifier.
    wait_until((host.state_directory / "adoption.json").exists, "h1 has an adoption record")
    time.sleep(5)
    poll_until(lambda: count_delivered(remote, local) == count_delivered(local, remote) == 20,
               ADOPTION_TIMEOUT_S)
    counts = [count_delivered(remote, local), count_delivered(local, remote)]
    error = host.get_status()["error"]
    return counts != [20, 20], (
        f"{counts} of 20 frames arrived inbound and outbound; h1's error: {error!r}; "
        f"adoption.json: {(host.state_directory / 'adoption.json').read_text()}")


run_scenario(check_reboot, AdoptionFleet)
