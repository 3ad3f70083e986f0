#!/usr/bin/env -S python3 -B
"""A VM that becomes the gateway must not get the tags of the earlier gateway on its host.

The receiver's host cannot reach the controller during the change. The frames are for a group that
their IP destination does not imply. With --control, they are broadcasts.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

UNLISTED_MAC = "02:aa:aa:aa:aa:aa"
GROUP_MAC = "ff:ff:ff:ff:ff:ff" if IS_CONTROL else "01:80:c2:00:00:14"
DENIED_TAG = 7


def test_role_change(fleet):
    network = {"name": "blue", "vni": 100, "rules": [{"source_tag": DENIED_TAG, "action": "deny"}]}
    vms = [
        make_vm("allowed", "h1", 1, is_gateway=True),
        make_vm("denied", "h1", 2, tags=[DENIED_TAG], is_gateway=False),
        make_vm("client", "h2", 3),
    ]
    fleet.apply_inventory([network], vms, "--wait")
    allowed, denied, client = map(fleet.attach_guest, vms)
    stream = fleet.start_stream(allowed, GROUP_MAC, UNLISTED_MAC)
    wait_until(lambda: stream.received[client], "the gateway reaches the client")
    fleet.stop_streams()
    fleet.disconnect_from_controller("h2")
    vms[0]["is_gateway"], vms[1]["is_gateway"] = False, True
    fleet.apply_inventory([network], vms, "--wait", "--skip-absent")
    stream = fleet.start_stream(denied, GROUP_MAC, UNLISTED_MAC)
    time.sleep(1)
    fleet.stop_streams()
    count = len(stream.received[client])
    return count, f"the client received {count} of {stream.sent_count} denied frames"


run_scenario(test_role_change, TenantFleet, host_count=2)
