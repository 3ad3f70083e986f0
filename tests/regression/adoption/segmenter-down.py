#!/usr/bin/env python3
"""`ovsegment0` is set down on an adopted host. With --control, it stays up."""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario, wait_for_delivery


def check_segmenter(fleet, is_control):
    local, remote = fleet.create_guests(1, 2)
    host = local.host
    fleet.apply_guests(local, remote)
    fleet.adopt_hosts(host)
    wait_for_delivery(remote, local)
    if not is_control:
        host.run_shell("ip link set ovsegment0 down")
    time.sleep(3)
    frame_count, error = count_delivered(remote, local), host.get_status()["error"]
    host.stop_daemon()
    host.start_daemon()
    host.run_adopt("take-over", check=False)
    return frame_count != 20 and error == "", (
        f"{frame_count} of 20 frames from an unmanaged host delivered, with the error {error!r}; "
        f"{count_delivered(remote, local)} of 20 after a restart and a repeated take-over")


run_scenario(check_segmenter, AdoptionFleet)
