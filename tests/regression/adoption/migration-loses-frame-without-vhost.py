#!/usr/bin/env python3
"""Every frame of a migration's downtime must follow a guest whose QEMU does not use vhost-net.

QEMU has stopped the guest, as it does for the downtime, and reads the old TAP device itself. The
script is the guest on the new host. With --control, no QEMU reads the device.
"""

import subprocess
import time

from adoption_setup import AdoptionFleet, TapGuest
from harness import BROADCAST_MAC, SetupError, poll_until, run_scenario, wait_for_delivery

FRAME_COUNT = 20


def start_stopped_qemu(guest):
    process = guest.host.start_process(
        "command",
        "qemu-system-x86_64", "-nodefaults", "-display", "none", "-S", "-qmp", "stdio",
        "-netdev", f"tap,id=net0,fd={guest.descriptor},vhost=off",
        "-device", f"virtio-net-pci,netdev=net0,mac={guest.mac},romfile=",
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, pass_fds=[guest.descriptor])
    print('{"execute": "qmp_capabilities"}', file=process.stdin, flush=True)
    if not any("return" in line for line in process.stdout):
        raise SetupError(f"QEMU exited {process.wait()}")
    return process


def check_migration(fleet, is_control):
    mover, client = fleet.create_guests(1, 3)
    # A frame of the host's own would be the one that QEMU reads.
    for host in fleet.hosts:
        host.run_shell("sysctl -qw net.ipv6.conf.all.disable_ipv6=1 "
                       "net.ipv6.conf.default.disable_ipv6=1; "
                       "ip link set br100 type bridge mcast_snooping 0")
    fleet.apply_guests(mover, client)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("vm", "move", mover.port, "h2", "--wait")
    arrived = TapGuest(fleet.hosts[1], 100, mover.mac, "vnet9")
    arrived.wait_for_arrival_port()
    time.sleep(1.5)
    wait_for_delivery(client, mover)
    qemu = None if is_control else start_stopped_qemu(mover)
    for number in range(FRAME_COUNT):
        client.send_frame(mover.mac, number)
    time.sleep(1)
    arrived.send_frame(BROADCAST_MAC, 0)
    fleet.run_overlayctl("wait", "--moves")
    numbers = []
    poll_until(lambda: numbers.extend(arrived.read_sequence_numbers())
               or len(numbers) >= FRAME_COUNT, 3)
    if qemu:
        qemu.kill()
    missing = sorted(set(range(FRAME_COUNT)) - set(numbers))
    return bool(missing), f"of {FRAME_COUNT} frames, {missing} did not follow the guest"


run_scenario(check_migration, AdoptionFleet)
