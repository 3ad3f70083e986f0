#!/usr/bin/env python3
"""A host that gains a network with many extra_macs stops forwarding for every tenant.

Network `containers` has 128 VMs on h3, each with 256 extra_macs (none with --control). While
another tenant sends from h1 to h2, one VM of `containers` is added to h1. Then h1 is handed
over.
"""
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, make_vm

VM_COUNT = 128
EXTRA_MAC_COUNT = 0 if IS_CONTROL else 256
MAX_DELAY_MS = 500


def test_extra_macs(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet")]
    for number in range(100, 100 + VM_COUNT):
        extra_macs = [make_mac((number << 16) + index).hex(":") for index in range(EXTRA_MAC_COUNT)]
        vms.append(make_vm(number, 3, "containers", "vhost-user", extra_macs=extra_macs))
    fleet.apply_inventory(3, [{"name": "quiet", "vni": 1}, {"name": "containers", "vni": 2}], vms)
    sender_host = fleet.start_host(1)
    fleet.start_host(2)

    with FrameStream(TapGuest(1), TapGuest(2), 2000) as stream:
        time.sleep(1)
        fleet.run_overlayctl(
            "vm",
            "add",
            "v3",
            "--network",
            "containers",
            "--host",
            "h1",
            "--mac",
            make_mac(3).hex(":"),
            "--wait",
            "--skip-absent",
        )
        time.sleep(1)
    print("other tenant:", stream.format_summary(), "| h1 drop counters:", sender_host.get_drops())
    exit_status = sender_host.attempt_handover(timeout_s=60)
    if exit_status != 0:
        print("\n".join(sender_host.read_log().splitlines()[-3:]))
    has_bug = (
        stream.get_lost_count() > 0 or stream.get_max_delay_ms() > MAX_DELAY_MS or exit_status != 0
    )
    return has_bug, (
        f"with {VM_COUNT * EXTRA_MAC_COUNT} extra_macs, one "
        f"`vm add` cost another tenant: {stream.format_summary()}; the handover exited "
        f"{exit_status}"
    )


run_scenario(test_extra_macs, StressFleet)
