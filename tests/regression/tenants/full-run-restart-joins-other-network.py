#!/usr/bin/env -S python3 -B
"""A restart with a full runtime directory must not connect a guest to another tenant's network.

Blue's running `web` is renamed, and red's VM gets that name. Later h1's runtime directory fills,
and overlayd restarts. With --control, the directory is not filled.
"""

import contextlib
import shutil
import time

from harness import IS_CONTROL, run_command, run_scenario, wait_until
from tenants_setup import TenantFleet, make_vm

NETWORKS = [{"name": "blue", "vni": 100}, {"name": "red", "vni": 200}]


def fill_directory(directory):
    with contextlib.suppress(OSError), open(directory / "filler", "ab", 0) as filler:
        while True:
            filler.write(bytes(4096))


def test_restart(fleet):
    runtime_directory = fleet.directory / "h1" / "run"
    fleet.get_host("h1").kill_daemon()
    shutil.rmtree(runtime_directory)
    runtime_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", runtime_directory)
    fleet.get_host("h1").start_daemon(waits=False)
    vms = [make_vm("web", "h1", 1, "blue"), make_vm("web-new", "h1", 2, "red"),
           make_vm("red-client", "h2", 3, "red")]
    fleet.apply_inventory(NETWORKS, vms, "--wait")
    blue_guest, red_guest, red_client = map(fleet.attach_guest, vms)
    stream = fleet.start_stream(red_client, red_guest.mac)
    wait_until(lambda: stream.received[red_guest], "frames arrive")
    vms[0]["name"], vms[1]["name"] = "blue-web", "web"
    fleet.apply_inventory(NETWORKS, vms, "--wait")
    if not IS_CONTROL:
        # The temporary VMs use up the record's last page, as traffic would in a minute or two.
        temporary_vms = [make_vm(f"temporary{index}", "h1", 100 + index) for index in range(200)]
        for inventory_vms in (vms + temporary_vms, vms) * 2:
            fill_directory(runtime_directory)
            fleet.apply_inventory(NETWORKS, inventory_vms, "--wait")
        fill_directory(runtime_directory)
        wait_until(
            lambda: "cannot write" in fleet.get_host("h1").get_status()["error"],
            "the record is lost",
        )
    earlier_count = len(stream.received[blue_guest])
    fleet.get_host("h1").kill_daemon()
    fleet.get_host("h1").start_daemon(waits=False)
    time.sleep(6)
    fleet.stop_streams()
    frame_count = len(stream.received[blue_guest])
    return frame_count, (f"blue's guest received {earlier_count} frames of network red before the "
                         f"restart, and {frame_count} after it")


run_scenario(test_restart, TenantFleet, host_count=2)
