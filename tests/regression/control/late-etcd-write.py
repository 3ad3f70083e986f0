#!/usr/bin/env python3
"""A pause of one etcd member must not make an absent host count as connected and up to date
(CL6, CT5, DG1).

While one member of three is paused for 3.5 s, two hosts of a replica lose their connection 100 ms
apart. The second one restarts and stays cut off from the controllers. Whether etcd commits the
timed-out write is random, so four replicas get up to nine attempts each. With --control, the hosts
lose their connection after the member has resumed.
"""
import signal
import time

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import poll_until, run_scenario, wait_until

# By replica: the numbers of two hosts whose names hash to the same one of the 8 presence shards.
HOST_PAIRS = [(2, 9), (7, 12), (3, 15), (1, 5)]
FIRST_NUMBERS, SECOND_NUMBERS = zip(*HOST_PAIRS)
MAX_ATTEMPT_COUNT = 9
MAX_ATTEMPT_SECONDS = 70
DENY_RULE = 'rules = [{ source_tag = 66, action = "deny" }]'


def start_hosts(fleet, numbers):
    for replica, number in enumerate(numbers):
        fleet.start_host(f"h{number}", number, replicas=[replica])


def end_connections(fleet):
    for numbers in (FIRST_NUMBERS, SECOND_NUMBERS):
        for number in numbers:
            fleet.get_host(f"h{number}").daemon.kill()
        time.sleep(0.1)
    for host in fleet.hosts:
        host.daemon.wait()
    fleet.disconnect_hosts(*(f"h{number}" for number in SECOND_NUMBERS))
    start_hosts(fleet, SECOND_NUMBERS)


def find_connected_numbers(fleet):
    states = wait_until(fleet.get_host_states, "status answers")
    return [number for number in SECOND_NUMBERS if states[f"h{number}"]["is_connected"]]


def describe_stale_host(fleet, number):
    result = fleet.run_overlayctl(
        "vm", "set-tags", f"source{number}", 66, "--wait", timeout=3, check=False
    )
    fleet.run_overlayctl("status", "--hosts")
    delivered_count = count_delivered_frames(Guest(f"source{number}", 1),
                                             Guest(f"target{number}", 2))
    return (f"15 s after h{number} was cut off, status lists it as connected at revision "
            f"{fleet.get_host_states()[f'h{number}']['applied_revision']} (its overlayd has "
            f"{fleet.get_host(f'h{number}').get_status()['applied_revision']}); vm set-tags --wait "
            f"exited {result.returncode}, and {delivered_count} of 50 denied frames were delivered")


def test_pause(fleet, is_control):
    fleet.controller_count = len(HOST_PAIRS)
    fleet.start_etcd_cluster()
    fleet.launch_controllers()
    fleet.apply_text("".join(
        format_host(f"h{first}", first) + format_host(f"h{second}", second) +
        format_network(f"network{second}", second, DENY_RULE) +
        format_vm(f"source{second}", f"network{second}", f"h{second}", 1) +
        format_vm(f"target{second}", f"network{second}", f"h{second}", 2)
        for first, second in HOST_PAIRS))
    start_hosts(fleet, SECOND_NUMBERS)
    deadline = time.monotonic() + MAX_ATTEMPT_SECONDS
    attempt_count = 0
    while attempt_count < MAX_ATTEMPT_COUNT and time.monotonic() < deadline:
        fleet.disconnect_hosts()
        start_hosts(fleet, FIRST_NUMBERS)
        fleet.run_overlayctl("wait", is_quiet=True)
        time.sleep(0.3)
        # A replica takes the next member after each timeout.
        member = fleet.etcd_members[attempt_count % 3]
        attempt_count += 1
        member.send_signal(signal.SIGSTOP)
        if not is_control:
            end_connections(fleet)
        time.sleep(3.3)
        member.send_signal(signal.SIGCONT)
        if is_control:
            time.sleep(1)
            end_connections(fleet)
        time.sleep(1)
        if not poll_until(lambda: not find_connected_numbers(fleet), 15):
            return True, (f"attempt {attempt_count}: " +
                          describe_stale_host(fleet, find_connected_numbers(fleet)[0]))
    return False, f"status listed the cut-off hosts as absent in each of {attempt_count} attempts"


run_scenario(test_pause, ControlFleet, timeout_s=115)
