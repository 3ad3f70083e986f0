#!/usr/bin/env python3
"""An owner change must hold a busy peer's frames for 128 ms if it drops some or all TCP probes.

With --control, the peer drops none, and the option sets that spread.
"""

import json
import threading
import time

from adoption_setup import AdoptionFleet
from harness import run_scenario

MIN_HOLD_US = 128_000


def check_hold(fleet, is_control):
    def send_frames():
        while True:
            local.send_frame(remote.mac, 0)
            time.sleep(0.01)

    local, remote = fleet.create_guests(1, 2)
    fleet.apply_guests(local, remote)
    local.host.start_daemon()
    threading.Thread(target=send_frames, daemon=True).start()
    options = (f"--path-delay-spread-us={MIN_HOLD_US}",) if is_control else ()
    holds_us = []
    for command, match in (("take-over", "tcp sport 32768"), ("hand-back", "")):
        if not is_control:
            remote.host.run_command("nft", "-f", "-", input_text=(
                "table ip filter { chain input { type filter hook input priority 0; "
                f"tcp dport 4789 {match} drop; }}; }}\n"))
        output = local.host.run_adopt(command, "--json", *options).stdout
        holds_us.append(json.loads(output)["hold_us"])
    return min(holds_us) < MIN_HOLD_US, f"the holds took {holds_us} us"


run_scenario(check_hold, AdoptionFleet)
