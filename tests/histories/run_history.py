#!/usr/bin/python3 -B
"""Runs one seeded random history on the real programs, and checks it after each round.

The exit status is 0 if all checks pass, 1 after a violation, and 2 if the setup or the cloud fails.
"""

import argparse
import sys
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path += [str(TESTS_DIRECTORY), str(TESTS_DIRECTORY / "platforms")]

import cloud_operations  # noqa: E402
import faults  # noqa: E402
import operator_commands  # noqa: E402
import test_layouts  # noqa: E402
from harness import (Fleet, Host, get_fleet_directory, run_isolated,  # noqa: E402
                     set_wait_defaults)
from history import VNIS, History, InvariantViolation  # noqa: E402

PLATFORMS = {
    "neutron-multicast": test_layouts.NeutronMulticast,
    "neutron-l2population": test_layouts.NeutronL2Population,
    "cloudstack": test_layouts.CloudStack,
    "opennebula": test_layouts.OpenNebula,
    "incus": test_layouts.Incus,
    "proxmox": test_layouts.ProxmoxWithInstantMigration,
    "evpn": test_layouts.Evpn,
}
# These three tables have the weight of each operation.
CLOUD_OPERATIONS = {
    cloud_operations.create_vm: 2,
    cloud_operations.delete_vm: 1,
    cloud_operations.restart_vm: 3,
    cloud_operations.fail_over_router: 2,
}
COMMANDS = {
    operator_commands.take_over_host: 2,
    operator_commands.hand_back_host: 1,
    operator_commands.roll_out: 2,
    operator_commands.hand_back_fleet: 1,
    operator_commands.interrupt_rollout: 1,
    operator_commands.set_vm_tag: 3,
    operator_commands.set_network_policy: 3,
}
# The libvirt hook cancels a migration during a fault.
FAULT_FREE_OPERATIONS = {
    cloud_operations.migrate_vm: 3,
    operator_commands.save_snapshot: 2,
    operator_commands.restore_snapshot: 4,
    faults.lose_host: 1,
}
FAULTS = (faults.kill_agent, faults.kill_daemon, faults.kill_controller, faults.partition_host)
FAULT_PROBABILITY = 0.35


class RolloutHost(Host):
    """Its agent can run `take-over` and `hand-back`."""

    def start_agent(self, command):
        super().start_agent([*command, f"--runtime-directory={self.runtime_directory}"])


class HistoryFleet(Fleet):
    host_type = RolloutHost


def run_operations(history, weights):
    count = history.random.randint(1, 3)
    for operation in history.random.choices(list(weights), list(weights.values()), k=count):
        operation(history)


def run_round(history):
    if history.random.random() < FAULT_PROBABILITY:
        fault = history.random.choice(FAULTS)
        with fault(history):
            history.has_fault = True
            has_controller = fault is not faults.kill_controller
            run_operations(history, CLOUD_OPERATIONS | (COMMANDS if has_controller else {}))
        history.has_fault = False
        history.record_event("the fault has ended")
        operator_commands.wait_for_hosts(history)
    else:
        run_operations(history, CLOUD_OPERATIONS | COMMANDS | FAULT_FREE_OPERATIONS)
    history.check_quiet_state()


def run_rounds(history, round_count, starts_with_rule):
    for host in history.hosts:
        cloud_operations.create_vm(history, host, VNIS[0])
    history.cloud.start_agents()
    for host in history.hosts:
        host.start_daemon()
    operator_commands.wait_for_hosts(history)
    history.check_quiet_state()
    operator_commands.save_snapshot(history)
    operator_commands.roll_out(history)
    if starts_with_rule:
        operator_commands.deny_frames_to_first_vm(history)
    for _ in range(round_count):
        run_round(history)
    # After a hand-back, no guest may depend on overlayd.
    operator_commands.hand_back_fleet(history)
    history.check_quiet_state()
    history.record_event("stop overlayd on all hosts")
    for host in history.hosts:
        host.stop_daemon()
    history.check_connectivity()


def run_history(seed, platform_name, round_count):
    set_wait_defaults(timeout_s=90, interval_s=0.1)
    replay_options = f"--seed={seed} --platform={platform_name} --rounds={round_count}"
    print(f"History of {replay_options}:")
    fleet = HistoryFleet(get_fleet_directory())
    history = History(fleet, PLATFORMS[platform_name](fleet), seed)
    try:
        run_rounds(history, round_count, starts_with_rule=seed % 2 == 0)
    except InvariantViolation as violation:
        fleet.print_logs(12)
        print(fleet.run_overlayctl("status", "--hosts", check=False).output)
        print(f"BUG: {replay_options}: {violation}")
        return 1
    print(f"OK: {replay_options}")
    return 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--platform", choices=PLATFORMS, help="by default, the seed selects it")
    parser.add_argument("--rounds", type=int, default=6)
    options = parser.parse_args()
    platform_name = options.platform or list(PLATFORMS)[options.seed % len(PLATFORMS)]
    run_isolated(lambda: run_history(options.seed, platform_name, options.rounds),
                 timeout_s=240 + 100 * options.rounds)


main()
