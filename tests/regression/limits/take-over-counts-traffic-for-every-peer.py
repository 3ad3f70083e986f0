#!/usr/bin/env python3
"""take-over refuses a host of a large network, because it estimates that it must hold hundreds of
MiB. The host's only traffic is 7,500 unicast frames/s to one peer, which answers every probe.

The network has 35,000 VMs on 1,000 hosts. With --control, the same traffic begins 0.7 s after
overlayd has begun to fill destination_map, and so still long before the estimate and the owner
change.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import run_scenario, wait_until
from limits_setup import LargeFleet, Traffic, create_guest, sum_results

ATTEMPT_COUNT = 3


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    # destination_map is filled in the order of the addresses, and this one comes last.
    sender, receiver = create_guest(first, 100), create_guest(second, 100, mac="52:54:02:00:00:01")
    remote_hosts = fleet.add_remote_hosts(1000)
    for index in range(35_000):
        fleet.add_remote_guest(remote_hosts[index % 1000], 100)
    fleet.apply_large_inventory()
    receiver.announce_address()
    first.start_daemon()

    traffic = Traffic(fleet)
    traffic.add_flow(sender, receiver, 7500, size=1000, port_count=1000)
    with ThreadPoolExecutor() as executor:
        if not is_control:
            traffic.start_traffic()
        future = executor.submit(first.take_over, check=False)
        if is_control:
            wait_until(lambda: future.done() or "ovhold" in first.run_shell("cat /proc/net/dev"),
                       "overlayd has a hold device", 100)
            time.sleep(0.7)
            traffic.start_traffic()
        results = [future.result()]
    while results[-1].returncode != 0 and len(results) < ATTEMPT_COUNT:
        results.append(first.take_over(check=False))
    print(sum_results(traffic.finish_traffic(0.5)))
    for result in results:
        print(f"take-over exited {result.returncode}: {result.output.strip()}")
    refusal_count = sum("keeping the order would hold" in result.output for result in results)
    if refusal_count == 0:
        results[-1].check_returncode()
    return refusal_count != 0, (
        f"take-over refused {refusal_count} of {len(results)} attempts for the size of its hold")


run_scenario(run_test, LargeFleet)
