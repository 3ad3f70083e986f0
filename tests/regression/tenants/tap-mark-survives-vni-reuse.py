#!/usr/bin/env -S python3 -B
"""A TAP device of a removed network must be refused to the next tenant of its VNI.

The operator created the device, and blue's guest is still on it. With --control, red has another
VNI.
"""

import time

from harness import IS_CONTROL, run_command, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm


def test_reuse(fleet):
    run_command("ip", "-n", "h1", "tuntap", "add", "tap0", "mode", "tap")
    run_command("ip", "-n", "h1", "link", "set", "tap0", "up")
    blue_vm = make_vm("blue-web", "h1", 1, interface="tap0")
    fleet.apply_inventory([{"name": "blue", "vni": 100}], [blue_vm], "--wait")
    blue_guest = fleet.attach_guest(blue_vm)
    fleet.run_overlayctl("network", "remove", "blue", "--with-vms", "--wait")
    network = {"name": "red", "vni": 200 if IS_CONTROL else 100}
    fleet.run_overlayctl("network", "add", "red", "--vni", network["vni"], "--wait")
    vms = [make_vm("red-web", "h1", 1, "red", "tap0"), make_vm("red-client", "h2", 2, "red")]
    result = fleet.log_overlayctl("apply", fleet.write_inventory([network], vms), "--wait",
                                  timeout_s=3)
    wait_until(fleet.get_host("h2").get_socket_path("red-client").exists, "red-client has a port")
    stream = fleet.start_stream(fleet.attach_guest(vms[1]), vms[0]["mac"])
    time.sleep(2)
    fleet.stop_streams()
    frame_count = len(stream.received[blue_guest])
    return frame_count, (f"apply exited {result.returncode}; blue's guest received {frame_count} "
                         f"of {stream.sent_count} frames of network red")


run_scenario(test_reuse, TenantFleet, host_count=2)
