#!/usr/bin/env -S python3 -B
"""A dead bystander host must not delay a moved VM's frames to a live peer beyond P7's 10 ms.

The moving VM broadcasts 5.6 Mbit/s to a network that has 10 VMs on h4. It moves first while h4 is
up, and then while h4 is dead. With --control, h4 stays up.
"""

import time

from harness import IS_CONTROL, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

MAX_EXTRA_DELAY_S = 0.01


def measure_move_delay(fleet, web, stream, host):
    stream.max_delay_s = 0
    fleet.move_guest(web, "web", host)
    fleet.run_overlayctl("wait", "--moves", "--connected")
    time.sleep(1)
    return stream.max_delay_s


def test_move(fleet):
    vms = [make_vm("web", "h1", 1), make_vm("peer", "h3", 2),
           *(make_vm(f"idle{index}", "h4", 10 + index, interface=f"tap{index}")
             for index in range(10))]
    fleet.apply_inventory([{"name": "blue", "vni": 100}], vms, "--wait")
    web, peer = map(fleet.attach_guest, vms[:2])
    fleet.start_stream(web, "ff:ff:ff:ff:ff:ff", rate_fps=500, frame_size=1400)
    unicast = fleet.start_stream(web, peer.mac, rate_fps=2000)
    wait_until(lambda: unicast.received[peer], "frames arrive")
    baseline_s = max(measure_move_delay(fleet, web, unicast, host) for host in ("h2", "h1"))
    if not IS_CONTROL:
        fleet.get_host("h4").kill_daemon()
    delays_s = []
    for host in ("h2", "h1", "h2"):
        time.sleep(5)
        delays_s.append(measure_move_delay(fleet, web, unicast, host))
    return max(delays_s) > baseline_s + MAX_EXTRA_DELAY_S, (
        f"the longest delay in a move was {1000 * max(delays_s):.0f} ms, against "
        f"{1000 * baseline_s:.0f} ms in the first two")


run_scenario(test_move, TenantFleet, host_count=4)
