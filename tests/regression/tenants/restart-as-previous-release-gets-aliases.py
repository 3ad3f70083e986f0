#!/usr/bin/env -S python3 -B
"""A host that restarts as release 0.3.0 must not be sent aliases under its earlier lease.

The frames are sent only once h2 is live again. With --control, h2 restarts as this release.
"""

import json
import os
import time
from pathlib import Path

from tenant_fleet import BIN_DIRECTORY, IS_CONTROL, make_vm, run_test, wait_until

FURTHER_MAC = "02:ee:00:00:00:01"
FRAME_COUNT = 50


def restart_receiver(fleet, program):
    def is_live():
        result = fleet.run_overlayd("h2", "status", "--json", check=False)
        return result.returncode == 0 and json.loads(result.stdout)["is_live"]

    fleet.processes["h2"].terminate()
    fleet.processes["h2"].wait()
    fleet.start_host("h2", program=program)
    wait_until(is_live, "h2 is live")


def send_warm_up_frames(fleet, sender, receiver):
    stream = fleet.start_stream(sender, receiver.mac, FURTHER_MAC)
    wait_until(lambda: stream.received[receiver], "frames arrive")
    time.sleep(0.5)
    fleet.stop_streams(drain_time_s=0.1)


def test_restart(fleet, release_variable="RELEASE_0_3_0"):
    vms = [make_vm("sender", "h1", 1, extra_macs=[FURTHER_MAC]), make_vm("receiver", "h2", 2)]
    fleet.apply_inventory([{"name": "blue", "vni": 100}], vms, "--wait")
    sender, receiver = map(fleet.attach_guest, vms)
    send_warm_up_frames(fleet, sender, receiver)
    directory = BIN_DIRECTORY if IS_CONTROL else Path(os.environ[release_variable])
    restart_receiver(fleet, directory / "overlayd")
    stream = fleet.start_stream(sender, receiver.mac, FURTHER_MAC, rate_fps=5000)
    wait_until(lambda: stream.sent_count >= FRAME_COUNT, "the frames are sent")
    fleet.stop_streams(drain_time_s=2)
    faults = stream.count_faults(receiver)
    return faults["lost"], f"{faults}; h2 has {fleet.get_drops('h2')}"


if __name__ == "__main__":
    run_test(test_restart, host_count=2)
