#!/usr/bin/env -S python3 -B
"""A new gateway's full-size multicast must not get the tags of the earlier gateway on its host.

The receivers' host has one VM that the new gateway may reach and one that it may not, and cannot
reach the controller during the change. With --control, the frames have room for a trailer.
"""

import time

from harness import IS_CONTROL, SetupError, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

UNLISTED_MAC = "02:aa:aa:aa:aa:aa"
GROUP_MAC = "01:80:c2:00:00:14"
DENIED_TAG = 7
# The underlay's MTU is 1700, and the outer headers take 36 bytes.
FULL_FRAME_SIZE = 1664
FRAME_SIZE = FULL_FRAME_SIZE - 30 if IS_CONTROL else FULL_FRAME_SIZE


def test_role_change(fleet):
    rule = {"source_tag": DENIED_TAG, "destination_tag": DENIED_TAG, "action": "deny"}
    network = {"name": "blue", "vni": 100, "rules": [rule]}
    vms = [
        make_vm("earlier", "h1", 1, is_gateway=True),
        make_vm("later", "h1", 2, tags=[DENIED_TAG], is_gateway=False),
        make_vm("denied", "h2", 3, tags=[DENIED_TAG]),
        make_vm("allowed", "h2", 4),
    ]
    fleet.apply_inventory([network], vms, "--wait")
    earlier, later, denied, allowed = map(fleet.attach_guest, vms)
    stream = fleet.start_stream(earlier, GROUP_MAC, UNLISTED_MAC, frame_size=FRAME_SIZE)
    wait_until(lambda: stream.received[denied], "the gateway reaches h2")
    fleet.stop_streams()
    fleet.disconnect_from_controller("h2")
    vms[0]["is_gateway"], vms[1]["is_gateway"] = False, True
    fleet.apply_inventory([network], vms, "--wait", "--skip-absent")
    stream = fleet.start_stream(later, GROUP_MAC, UNLISTED_MAC, frame_size=FRAME_SIZE)
    time.sleep(1)
    fleet.stop_streams()
    if not stream.received[earlier]:
        raise SetupError("the new gateway's frames do not reach a VM of its own host")
    count = len(stream.received[denied])
    return count, (
        f"of {stream.sent_count} frames, the denied VM received {count} "
        f"and the allowed one {len(stream.received[allowed])}"
    )


run_scenario(test_role_change, TenantFleet, host_count=2)
