#!/usr/bin/env python3
"""A host that reboots to kernel VXLAN with no service of Overlay enabled must lose no frame.

Its peer still has a Geneve lease when the guest starts. With --control, the boot runs
`overlayd gate`, as overlay-gate.service does.
"""

import time

from adoption_fleet import BIN_DIRECTORY, TapGuest, run_scenario, wait_for_delivery

FRAME_COUNT = 50


def check_loss(fleet, is_control):
    receiver, sender = fleet.create_guests(1, 2)
    host = receiver.host
    fleet.apply_guests(receiver, sender)
    fleet.adopt_hosts(*fleet.hosts)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait", "--accept-mtu-reduction")
    wait_for_delivery(sender, receiver)
    host.reboot_kernel()
    if is_control:
        host.run_command(BIN_DIRECTORY / "overlayd", "--config", host.config_path, "gate")
    host.create_network(100)
    receiver = TapGuest(host, 100, receiver.mac, receiver.port)
    host.run_adopt("sync")
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
        time.sleep(0.002)
    fleet.run_overlayctl("host", "unmanage", host.name, "--force")
    time.sleep(6)
    lost_count = len(set(range(FRAME_COUNT)) - set(receiver.read_sequence_numbers()))
    return lost_count > 0, f"{lost_count} of {FRAME_COUNT} frames were lost"


run_scenario(check_loss)
