#!/usr/bin/env python3
"""One tenant's oversize frames displace the too-big events of every other tenant on the host.

A subscriber reads the event stream continuously. VM v1 sends 300 oversize non-IP frames in 3 s,
while another tenant's guest sends oversize broadcasts at a high rate. With --control those
broadcasts fit.
"""
import os
import socket
import subprocess
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import StressFleet, VhostGuest, make_vm, start_broadcast_flood

FRAME_COUNT = 300
OVERSIZE_FRAME_SIZE = 1800


def test_events(fleet):
    fleet.start_control_plane()
    fleet.apply_inventory(
        2,
        [{"name": "quiet", "vni": 1}, {"name": "noisy", "vni": 2}],
        [
            make_vm(1, 1, "quiet", "vhost-user"),
            make_vm(2, 2, "quiet"),
            make_vm(3, 1, "noisy", "vhost-user"),
            make_vm(4, 2, "noisy"),
        ],
    )
    host = fleet.start_host(1)
    fleet.start_host(2)
    quiet_guest = VhostGuest(1, ring_size=512).connect_backend(host.get_vm_socket_path(1))
    flooding_guest = VhostGuest(3, ring_size=4096).connect_backend(host.get_vm_socket_path(3))
    subscription = socket.socket(socket.AF_UNIX)
    subscription.connect(str(host.runtime_directory / "events.sock"))
    events_path = fleet.directory / "events"
    with events_path.open("w") as output:
        subprocess.Popen(
                ["grep", "--line-buffered", "-F", '"vm":"v1"'], stdin=subscription, stdout=output
            )

    flood_pid = start_broadcast_flood(
        flooding_guest, 1_000_000, 64 if IS_CONTROL else OVERSIZE_FRAME_SIZE, 3
    )
    for sequence in range(FRAME_COUNT):
        quiet_guest.send_numbered_frame(make_mac(2), sequence, OVERSIZE_FRAME_SIZE)
        time.sleep(0.01)
    os.waitpid(flood_pid, 0)
    time.sleep(3)
    event_count = events_path.read_text().count('"type":"too_big"')
    has_bug = event_count < FRAME_COUNT
    return has_bug, (
        f"{event_count} of the quiet tenant's {FRAME_COUNT} "
        "oversize frames got an event"
    )


run_scenario(test_events, StressFleet)
