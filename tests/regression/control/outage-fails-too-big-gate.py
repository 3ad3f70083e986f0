#!/usr/bin/env python3
"""A constant rate of too-big signals must not fail the gate after an etcd outage (ST12, CT3).

A guest sends 80 oversize frames a second, before and throughout a rollout with the default limit of
100 more than at the start. etcd is down for 25 s. With --control, etcd stays up.
"""
import threading
import time

from control_setup import ControlFleet, Guest, format_host, format_network, format_vm
from harness import SetupError, run_scenario

FRAME_RATE = 80
OUTAGE_SECONDS = 25


def send_oversize_frames(source, destination):
    due_time = time.monotonic()
    while True:
        source.send_frame(destination.mac, 0, frame_size=1514)
        due_time = max(due_time + 1 / FRAME_RATE, time.monotonic() - 0.1)
        time.sleep(max(0, due_time - time.monotonic()))


def test_outage(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(
        format_host("h1", 1) + format_host("h2", 2) + format_network("shop", 100) +
        format_vm("vm1", "shop", "h1", 1) + format_vm("vm2", "shop", "h2", 2))
    fleet.start_host("h1", 1, underlay_mtu=1500)
    fleet.start_host("h2", 2, underlay_mtu=1500)
    fleet.run_overlayctl("wait")
    threading.Thread(target=send_oversize_frames, args=(Guest("vm1", 1), Guest("vm2", 2)),
                     daemon=True).start()
    time.sleep(13)  # Exceeds the gate's window of 10 s.
    if fleet.get_host("h1").get_status()["counters"]["too_big"] < 10 * FRAME_RATE:
        raise SetupError("h1 did not count the oversize frames")
    fleet.run_overlayctl(
        "rollout", "start", "--canary", 2, "--bake", "1h", "--on-failure", "rollback"
    )
    time.sleep(3)
    if not is_control:
        fleet.etcd.kill()
    time.sleep(OUTAGE_SECONDS)
    if not is_control:
        fleet.start_etcd()
    time.sleep(16)
    fleet.run_overlayctl("status")
    rollout = fleet.get_status()["rollout"]
    return (rollout["state"] != "running",
            f"at a constant {FRAME_RATE} too-big signals a second, the rollout is "
            f"{rollout['state']}; reason: '{rollout['reason']}'")


run_scenario(test_outage, ControlFleet)
