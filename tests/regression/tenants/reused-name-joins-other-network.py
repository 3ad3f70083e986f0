#!/usr/bin/env -S python3 -B
"""Renaming running vhost-user VMs must not connect a guest to another tenant's network.

One `apply` renames blue's `web` to `blue-web`, and red's `web-new` to `web`. Networks, hosts and
MAC addresses stay. Each guest reconnects to its own socket path, as docs/qemu.md requires. With
--control, red's VM gets the unused name `red-web`.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

NETWORKS = [{"name": "blue", "vni": 100}, {"name": "red", "vni": 200}]


def test_rename(fleet):
    vms = [make_vm("web", "h1", 1, "blue"), make_vm("web-new", "h1", 2, "red"),
           make_vm("red-client", "h2", 3, "red")]
    fleet.apply_inventory(NETWORKS, vms, "--wait")
    blue_guest, red_guest, red_client = map(fleet.attach_guest, vms)
    stream = fleet.start_stream(red_client, red_guest.mac)
    wait_until(lambda: stream.received[red_guest], "frames arrive")
    vms[0]["name"], vms[1]["name"] = "blue-web", "red-web" if IS_CONTROL else "web"
    result = fleet.log_overlayctl("apply", fleet.write_inventory(NETWORKS, vms), "--wait",
                                  timeout_s=5)
    time.sleep(4)
    fleet.stop_streams()
    frame_count = len(stream.received[blue_guest])
    return frame_count, (f"apply exited {result.returncode}; blue's guest received {frame_count} "
                         f"of {stream.sent_count} frames of network red")


run_scenario(test_rename, TenantFleet, host_count=2)
