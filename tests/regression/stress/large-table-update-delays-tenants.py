#!/usr/bin/env python3
"""A table update for one tenant must not delay another tenant's frames beyond P7's 10 ms.

h1 gains a VM in a network of 100,000 VMs (10 with --control), while another tenant sends from h1
to h2. With --remove, h1 loses that VM, and with it the network.
"""
import sys
import time

from harness import IS_CONTROL, make_mac, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, make_vm

VM_COUNT = 10 if IS_CONTROL else 100_000
HOST_COUNT = 500
MAX_DELAY_MS = 10


def test_update(fleet):
    fleet.start_control_plane()
    vms = [make_vm(1, 1, "quiet"), make_vm(2, 2, "quiet")]
    vms += [make_vm(100 + index, 3 + index % (HOST_COUNT - 2), "large", "vhost-user")
            for index in range(VM_COUNT)]
    networks = [{"name": "quiet", "vni": 1}, {"name": "large", "vni": 2}]
    fleet.apply_inventory(HOST_COUNT, networks, vms)
    fleet.start_host(1)
    fleet.start_host(2)
    command = ["vm", "add", "v3", "--network", "large", "--host", "h1", "--mac",
               make_mac(3).hex(":")]
    if "--remove" in sys.argv:
        fleet.run_overlayctl(*command, "--wait", "--skip-absent")
        command = ["vm", "remove", "v3"]
    with FrameStream(TapGuest(1), TapGuest(2), 2000) as stream:
        time.sleep(0.5)
        fleet.run_overlayctl(*command, "--wait", "--skip-absent")
        time.sleep(0.5)
    has_bug = stream.get_lost_count() > 0 or stream.get_max_delay_ms() > MAX_DELAY_MS
    return has_bug, f"the other tenant had {stream.format_summary()}"


run_scenario(test_update, StressFleet)
