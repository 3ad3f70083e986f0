#!/usr/bin/env python3
"""A confirmed change of default tags does not reach the VMs of a host whose agent is down.

Only the agent's next report rewrites a reported VM's tags. `network set --default-tags --wait`
still exits 0, and the VM keeps passing the rule for its old tag. With --libvirt-tags, the change is
`--libvirt-tags false` instead, and the VM keeps the tag that its host gave it. With --control, the
agent runs.
"""

import sys

from cloud_setup import (CloudFleet, create_reporting_hosts, find_vm, kill_agent, require,
                         wait_for_vm, write_domain)
from harness import TapGuest, count_delivered, poll_until, run_scenario

TIMEOUT_S = 20


def run_test(fleet, is_control):
    has_libvirt_tags = "--libvirt-tags" in sys.argv
    old_settings, new_setting = (
        (["--default-tags=2", "--libvirt-tags=true"], "--libvirt-tags=false") if has_libvirt_tags
        else (["--default-tags=1"], "--default-tags=2"))
    hosts = create_reporting_hosts(fleet, 2)
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100",
                         "--default=deny", "--rule=allow:1:9", *old_settings)
    client, server = guests = [TapGuest(host) for host in hosts]
    for guest in guests:
        write_domain(guest.host, guest, tags="1")
        wait_for_vm(guest)
    fleet.run_overlayctl("vm", "set-tags", find_vm(fleet, server.mac)["name"], 9, "--wait")
    require(poll_until(lambda: count_delivered(client, server, 1), 10), "tag 1 reaches the server")

    if not is_control:
        kill_agent(client.host)
    result = fleet.run_overlayctl("--timeout", 10, "network", "set", "shop", new_setting, "--wait",
                                  check=False)
    if result.returncode != 0:
        return False, f"the change is not confirmed: {result.output.strip()}"
    if poll_until(lambda: count_delivered(client, server, 1) == 0, TIMEOUT_S):
        return False, "the client's frames are denied"
    print(result.output, fleet.run_overlayctl("status").stdout)
    return True, (f"{TIMEOUT_S} s after `network set {new_setting} --wait` exited 0, the "
                  "client has "
                  f"the tags {find_vm(fleet, client.mac)['tags']}, and "
                  f"{count_delivered(client, server)} of its 20 frames reach the server")


run_scenario(run_test, CloudFleet)
