#!/usr/bin/env python3
"""On an adopted host, `overlayctl status` does not give the cause of a refused port.

A second port appears for a VM that runs elsewhere. With --control, its host is not adopted.
"""

from cloud_setup import (CloudFleet, create_reporting_hosts, get_host_status, wait_for_vm,
                         write_domain)
from harness import TapGuest, poll_until, run_scenario, wait_until

CAUSE = "still runs on host 'h1'"


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2)
    if not is_control:
        h2.take_over()
    vm = TapGuest(h1)
    write_domain(h1, vm)
    wait_for_vm(vm)
    write_domain(h2, TapGuest(h2, mac=vm.mac))
    wait_until(lambda: CAUSE in h2.get_log_path("agent").read_text(), "the port is refused")
    # overlayd's own error can follow the agent's.
    poll_until(lambda: "is blocked" in get_host_status(h2)["error"], 3)
    if poll_until(lambda: CAUSE in fleet.run_overlayctl("status").stdout, 10):
        return False, "status gives the cause"
    return True, f"status lacks \"{CAUSE}\", and has only: {get_host_status(h2)['error']}"


run_scenario(run_test, CloudFleet)
