#!/usr/bin/env python3
"""A wave starts only once no health gate has failed for --bake (ST11).

A gate fails late in the canary's bake time, and the operator resumes once it has recovered. With
--control, no gate fails, and the time is measured from the start of the rollout.
"""
import threading
import time

from control_setup import ControlFleet, Guest, format_host, format_network, format_vm
from harness import run_scenario, wait_until

BAKE_SECONDS = 20


def send_frames(source, destination):
    while True:
        source.send_frame(destination.mac, 0)
        time.sleep(0.02)


def test_resume(fleet, is_control):
    def get_rollout():
        return fleet.get_status()["rollout"]

    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3)) +
        format_network("shop", 100) + format_vm("vm1", "shop", "h1", 1) +
        format_vm("vm2", "shop", "h2", 2))
    for number in (1, 2, 3):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("wait")
    threading.Thread(target=send_frames, args=(Guest("vm1", 1), Guest("vm2", 2)),
                     daemon=True).start()
    fleet.run_overlayctl(
        "rollout", "start", "--canary-hosts", "h1,h2", "--bake", f"{BAKE_SECONDS}s"
    )
    healthy_time = time.monotonic()
    if not is_control:
        wait_until(
            lambda: get_rollout()["baked_ms"] >= (BAKE_SECONDS - 4) * 1000,
            "most of the bake time has passed", 30,
        )
        fleet.underlay.set_rules("udp dport 6081 drop")
        wait_until(lambda: get_rollout()["state"] == "paused", "a gate has failed")
        print(get_rollout())
        fleet.underlay.set_rules()
        healthy_time = time.monotonic()
        wait_until(lambda: not fleet.get_status()["path_findings"], "the fallback has ended")
        time.sleep(0.5)
        fleet.run_overlayctl("rollout", "resume")
    wait_until(lambda: get_rollout()["wave_number"] == 2, "wave 2 starts", 40)
    healthy_seconds = time.monotonic() - healthy_time
    return (healthy_seconds < BAKE_SECONDS - 1,
            f"wave 2 started after {healthy_seconds:.1f} s without a failed gate, with --bake "
            f"{BAKE_SECONDS}s")


run_scenario(test_resume, ControlFleet)
