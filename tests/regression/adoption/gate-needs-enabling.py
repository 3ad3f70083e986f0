#!/usr/bin/env python3
"""A host that reboots to kernel VXLAN must lose no frame, although its operator enabled no unit.

Its peer still has a Geneve lease when the guest starts. The host has the packaged units, and its
boot runs overlay-gate.service if that is enabled. With --control, the operator has enabled it.
"""

import shutil
import time
from pathlib import Path

from adoption_setup import AdoptionFleet, TapGuest
from harness import BIN_DIRECTORY, SetupError, run_scenario, wait_for_delivery

UNIT_PATH = Path(__file__).resolve().parents[3] / "packaging/systemd/overlay-gate.service"
FRAME_COUNT = 50


def check_loss(fleet, is_control):
    def is_gate_enabled():
        return host.run_command("systemctl", "is-enabled", UNIT_PATH.name,
                                check=False).stdout.strip() == "enabled"

    host, peer = fleet.create_hosts(2, uses_default_paths=True)
    shutil.copy(UNIT_PATH, "/etc/systemd/system")
    if is_gate_enabled():
        raise SetupError("the gate is enabled before the take-over")
    for each_host in fleet.hosts:
        each_host.create_bridge(100)
    receiver = TapGuest(host, 100, "52:54:00:00:00:01", "vnet1")
    sender = TapGuest(peer, 100, "52:54:00:00:00:02", "vnet2")
    fleet.apply_guests(receiver, sender)
    fleet.adopt_hosts(*fleet.hosts)
    host.run_adopt("hand-back")
    if is_gate_enabled():
        return True, "the gate is enabled after a hand-back"
    host.run_adopt("take-over")
    if is_control:
        host.run_command("systemctl", "enable", UNIT_PATH.name)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait", "--accept-mtu-reduction")
    wait_for_delivery(sender, receiver)
    host.reboot_kernel()
    if is_gate_enabled():
        host.run_command(BIN_DIRECTORY / "overlayd", "--config", host.config_path, "gate")
    host.create_bridge(100)
    receiver = TapGuest(host, 100, receiver.mac, receiver.port)
    host.run_adopt("sync")
    for number in range(FRAME_COUNT):
        sender.send_frame(receiver.mac, number)
        time.sleep(0.002)
    fleet.run_overlayctl("host", "unmanage", host.name, "--force")
    time.sleep(6)
    lost_count = len(set(range(FRAME_COUNT)) - set(receiver.read_sequence_numbers()))
    return lost_count > 0, f"{lost_count} of {FRAME_COUNT} frames were lost"


run_scenario(check_loss, AdoptionFleet)
