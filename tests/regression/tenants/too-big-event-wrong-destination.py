#!/usr/bin/env -S python3 -B
"""A too-big event must quote the frame's own destination address while a VM moves.

The sender's oversize IS-IS frames go to a VM that moves six times. With --control,
no VM moves.
"""

import json
import socket
import threading
import time

from harness import IS_CONTROL, parse_mac, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

GROUP_MAC = "01:80:c2:00:00:14"
FRAME_SIZE = 1900


def record_events(subscriber, events):
    for line in subscriber.makefile():
        events.append(json.loads(line))


def test_event_headers(fleet):
    vms = [make_vm("sender", "h1", 1), make_vm("mover", "h2", 2)]
    fleet.apply_inventory([{"name": "blue", "vni": 100}], vms, "--wait")
    sender, mover = map(fleet.attach_guest, vms)
    subscriber = socket.socket(socket.AF_UNIX)
    subscriber.connect(str(fleet.directory / "h1" / "run" / "events.sock"))
    events = []
    threading.Thread(target=record_events, args=(subscriber, events), daemon=True).start()
    stream = fleet.start_stream(sender, GROUP_MAC)
    wait_until(lambda: stream.received[mover], "small frames arrive")
    fleet.start_stream(sender, GROUP_MAC, rate_fps=1000, frame_size=FRAME_SIZE)
    for host in () if IS_CONTROL else ("h3", "h2") * 3:
        fleet.move_guest(mover, "mover", host)
        fleet.run_overlayctl("wait", "--moves")
    time.sleep(0.5)
    fleet.stop_streams()
    destinations = [bytes.fromhex(event["headers"])[:6] for event in events if "headers" in event]
    wrong = [mac.hex(":") for mac in destinations if mac != parse_mac(GROUP_MAC)]
    return wrong, f"{len(wrong)} of {len(destinations)} events have a destination of {set(wrong)}"


run_scenario(test_event_headers, TenantFleet)
