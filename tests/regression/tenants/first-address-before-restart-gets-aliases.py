#!/usr/bin/env -S python3 -B
"""A host that restarts as 0.3.0 just after its first further address must not be sent aliases.

Its last grant precedes that address. With --control, h2 restarts as this release.
"""

import importlib
import os
from pathlib import Path

from tenant_fleet import BIN_DIRECTORY, IS_CONTROL, make_vm, run_test, wait_until

script = importlib.import_module("restart-as-previous-release-gets-aliases")
NETWORKS = [{"name": "blue", "vni": 100}]


def test_restart(fleet):
    vms = [make_vm("sender", "h1", 1), make_vm("receiver", "h2", 2)]
    fleet.apply_inventory(NETWORKS, vms, "--wait")
    sender, receiver = map(fleet.attach_guest, vms)
    stream = fleet.start_stream(sender, receiver.mac, sender.mac)
    wait_until(lambda: stream.received[receiver], "frames arrive")
    fleet.stop_streams(drain_time_s=0.1)
    vms[0] = make_vm("sender", "h1", 1, extra_macs=[script.FURTHER_MAC])
    fleet.apply_inventory(NETWORKS, vms, "--wait")
    directory = BIN_DIRECTORY if IS_CONTROL else Path(os.environ["RELEASE_0_3_0"])
    script.restart_receiver(fleet, directory / "overlayd")
    stream = fleet.start_stream(sender, receiver.mac, script.FURTHER_MAC, rate_fps=5000)
    wait_until(lambda: stream.sent_count >= script.FRAME_COUNT, "the frames are sent")
    fleet.stop_streams(drain_time_s=2)
    faults = stream.count_faults(receiver)
    return faults["lost"], f"{faults}; h2 has {fleet.get_drops('h2')}"


run_test(test_restart, host_count=2)
