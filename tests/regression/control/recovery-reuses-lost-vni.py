#!/usr/bin/env python3
"""A recovery must not reuse a VNI whose earlier network is newer than the backup (P2).

Network red is added after the backup, and removed while h1 reaches no controller. The file that
ends the restore gives its VNI and addresses to blue. With --control, red stays in the file.
"""
from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario, wait_until

HOSTS = format_host("h1", 1) + format_host("h2", 2)


def format_inventory(network):
    return HOSTS + format_network(network, 100) + "".join(
        format_vm(f"{network}{number}", network, f"h{number}", number) for number in (1, 2))


def test_recovery(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(HOSTS)
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    fleet.save_backup()
    fleet.apply_text(format_inventory("red"), "--wait")
    fleet.disconnect_hosts("h1")
    wait_until(lambda: fleet.get_status()["absent_hosts"] == ["h1"], "h1 is absent")
    if not is_control:
        fleet.apply_text(HOSTS, "--wait", "--skip-absent")
    fleet.destroy_etcd()
    fleet.restore_backup()
    wait_until(lambda: (status := fleet.get_status()).get("is_inventory_stale")
               and status["absent_hosts"] == ["h1"], "status reports the restore")
    network = "red" if is_control else "blue"
    result = fleet.apply_text(
        format_inventory(network), "--wait", "--skip-absent", check=is_control, timeout=5
    )
    if is_control:
        return False, "the current file was applied"
    if result.returncode != 0:
        if "may have another network with VNI 100" not in result.stderr:
            raise SetupError("apply failed for another reason")
        return False, "apply was refused"
    leak_count = count_delivered_frames(Guest("red1", 1), Guest("blue2", 2))
    return leak_count != 0, f"blue received {leak_count} of 50 frames of red"


run_scenario(test_recovery, ControlFleet)
