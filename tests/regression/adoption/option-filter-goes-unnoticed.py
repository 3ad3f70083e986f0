#!/usr/bin/env python3
"""An underlay that drops Geneve packets with options must not cause a silent outage.

The guests' frames get an option from their tags, and then from loss_repair. Each time,
`rollout plan` must refuse, and frames must still arrive at `switched`.
With --control, the underlay has no filter, and the plan must pass.
"""

import time

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_command, run_scenario, wait_for_delivery

FRAME_COUNT = 20
# Bits 66-71 from the UDP header are the length of the Geneve options.
RULESET = """table bridge underlay {
  chain forward { type filter hook forward priority 0; udp dport 6081 @th,66,6 != 0 drop; }
}"""


def check_scenario(fleet, is_control):
    sender, receiver = fleet.create_guests(1, 2)
    fleet.apply_guests(sender, receiver)
    if not is_control:
        run_command("nft", "-f", "-", input_text=RULESET)
    fleet.adopt_hosts(*fleet.hosts)
    problems = []
    for option, commands in (
        ("tags", [("vm", "set-tags", sender.port, "7")]),
        ("loss_repair", [("vm", "set-tags", sender.port),
                         ("network", "set", "vni-100", "--loss-repair", "true")]),
    ):
        for command in commands:
            fleet.run_overlayctl(*command, "--wait")
        wait_for_delivery(sender, receiver)
        plan_status = fleet.run_overlayctl("rollout", "plan", check=False).returncode
        if plan_status != (0 if is_control else 3):
            problems.append(f"with {option}, rollout plan exited {plan_status}")
        fleet.run_overlayctl("stage", "switched", "--all", "--wait")
        for _ in range(8):
            time.sleep(0.5)
            if (count := count_delivered(sender, receiver, FRAME_COUNT)) != FRAME_COUNT:
                problems.append(f"with {option}, {count} of {FRAME_COUNT} frames arrived")
                break
        fleet.run_overlayctl("rollback", "expanded", "--wait")
    return bool(problems), "; ".join(problems) or "the plan was right, and every frame arrived"


run_scenario(check_scenario, AdoptionFleet)
