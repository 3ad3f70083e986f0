#!/usr/bin/env python3
"""The cloud begins to migrate a VM to h0 while h0's hand-back measures its paths. Another tenant's
frames from h0 to h1 must not wait. With --control, the migration begins after the hand-back.

h2 drops the TCP probes, as a firewall does. That lengthens the measurement to 2 s, and may delay
only the frames for h2."""

import threading
import time
import tomllib

from harness import run_scenario, wait_until
from recorded_fleet import RecordedFleet, Vm

MAX_DELAY_S = 2.4
# A move that is armed later may have missed the measurement, so the attempt is repeated.
MAX_ARMING_DURATION_S = 1.8


def is_listed_as_unmanaged(fleet, host):
    entries = tomllib.loads(fleet.run_overlayctl("export").stdout)["host"]
    return any(entry["name"] == host.name and not entry.get("managed", True) for entry in entries)


def hand_back_during_migration(fleet, host, vm, is_control):
    """Returns the command's result, and how long after the host's listing the move was armed."""
    results, arming_times = [], []
    command = threading.Thread(target=lambda: results.append(fleet.change_owner("hand-back", host)))
    command.start()
    wait_until(lambda: is_listed_as_unmanaged(fleet, host), f"{host.name} is listed as unmanaged")
    listing_time = time.monotonic()
    command.join(None if is_control else 0.5)
    vm.migrate_guest(host, copy_s=8, on_prepared=lambda: arming_times.append(time.monotonic()))
    command.join()
    return results[0], min(arming_times, default=listing_time) - listing_time


def test_hand_back(fleet, is_control):
    deadline = time.monotonic() + 55
    fleet.create_fleet(3)
    first, second, third = fleet.hosts
    Vm(fleet, 100, 1, first)
    broadcaster = Vm(fleet, 100, 2, third)
    migrating_vms = [Vm(fleet, 100, 3 + index, second) for index in range(3)]
    sender, receiver = Vm(fleet, 200, 1, first), Vm(fleet, 200, 2, second)
    fleet.start_hosts({})
    fleet.adopt_hosts()
    third.run_command("nft", "add table ip host; add chain ip host input { type filter hook input "
                      "priority 0; }; add rule ip host input tcp dport 4789 drop")
    flow = fleet.add_flow(sender, receiver, 200, name="other tenant")
    fleet.add_flow(broadcaster, None, 20, name="broadcast")
    time.sleep(1)
    for migrating_vm in migrating_vms:
        result, arming_duration_s = hand_back_during_migration(
            fleet, first, migrating_vm, is_control)
        if is_control or arming_duration_s < MAX_ARMING_DURATION_S or time.monotonic() > deadline:
            break
        fleet.run_overlayctl("wait", "--moves")
        fleet.adopt_hosts([first])
    checker = fleet.judge_record()
    delay_s = checker.get_max_delay_s(flow)
    faults = [entry for entry in checker.violations if entry.flow == flow and entry.kind != "late"]
    return delay_s > MAX_DELAY_S or bool(faults), (
        f"the other tenant's frames from h0 to h1 waited up to {delay_s:.2f} s, and {len(faults)} "
        f"were lost, repeated or reordered; hand-back exited {result.returncode}")


run_scenario(test_hand_back, RecordedFleet, timeout_s=115)
