#!/usr/bin/env -S python3 -B
"""A live move must keep its routes to a renamed VM whose host cannot reach the controller.

`server` has moved once. While its host is cut off from the controller, `apply` renames it, and
`client` then moves between two other hosts. With --control, `server` keeps its name. With
--remove-and-add, `vm remove` and `vm add` with the same values replace the rename.
"""

import sys
import time

from harness import IS_CONTROL, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

NETWORKS = [{"name": "blue", "vni": 100}]


def test_routes(fleet):
    vms = [make_vm("server", "h2", 1, interface="tap0"), make_vm("client", "h1", 2)]
    fleet.apply_inventory(NETWORKS, vms, "--wait")
    fleet.run_overlayctl("vm", "move", "server", "h3", "--cold", "--wait")
    vms[0]["host"] = "h3"
    server, client = map(fleet.attach_guest, vms)
    fleet.disconnect_from_controller("h3")
    if "--remove-and-add" in sys.argv:
        fleet.run_overlayctl("vm", "remove", "server")
        fleet.run_overlayctl(
            "vm",
            "add",
            "server",
            "--network",
            "blue",
            "--host",
            "h3",
            "--mac",
            server.mac,
            "--port",
            "tap",
            "--interface",
            "tap0",
        )
    elif not IS_CONTROL:
        vms[0]["name"] = "server-1"
    fleet.apply_inventory(NETWORKS, vms, "--wait", "--skip-absent")
    inbound, outbound = fleet.start_stream(server, client.mac), fleet.start_stream(
        client, server.mac
    )
    wait_until(lambda: inbound.received[client] and outbound.received[server], "frames arrive")
    fleet.move_guest(client, "client", "h2")
    fleet.run_overlayctl("wait", "--moves", "--connected")
    time.sleep(12)
    fleet.log_overlayctl("trace", "client", vms[0]["name"])
    fleet.stop_streams()
    faults = inbound.count_faults(client), outbound.count_faults(server)
    return any(fault["lost"] for fault in faults), (
        f"12 s after the move, to the moved VM {faults[0]}, from it {faults[1]}"
    )


run_scenario(test_routes, TenantFleet)
