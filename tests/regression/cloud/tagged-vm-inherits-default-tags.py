#!/usr/bin/env python3
"""A new, tagged VM passes the rules with the default tags of a deleted VM's entry.

While no controller runs, the cloud deletes a VM without tags in its metadata, and gives its MAC
address to a new VM whose metadata has a tag that the rules deny. The agent marks the new port with
that tag, but overlayd compares the mark only for an entry with other tags than the default ones.
With --control, the deleted VM has an allowed tag in its metadata.
"""

import time

from cloud_setup import (CloudFleet, create_reporting_hosts, find_vm, remove_domain, require,
                         wait_for_vm, write_domain)
from harness import TapGuest, count_delivered, poll_until, run_scenario, wait_until


def run_test(fleet, is_control):
    h1, h2 = create_reporting_hosts(fleet, 2)
    fleet.adopt_hosts()
    fleet.run_overlayctl("network", "add", "shop", "--vni=100", "--default=deny",
                         "--rule=allow:1:1", "--default-tags=1", "--libvirt-tags=true")
    deleted, server = TapGuest(h1), TapGuest(h2)
    write_domain(h1, deleted, tags="1,2" if is_control else "")
    write_domain(h2, server)
    for guest in (deleted, server):
        wait_for_vm(guest)
    require(poll_until(lambda: count_delivered(deleted, server, 1), 10), "the first VM is allowed")

    fleet.controller.kill()
    deleted.delete_guest()
    remove_domain(h1, deleted)
    time.sleep(2)
    successor = TapGuest(h1, mac=deleted.mac)
    write_domain(h1, successor, tags="9")
    poll_until(lambda: "overlay-tags-" in h1.run_shell(f"ip link show {successor.port}"), 10)
    time.sleep(3)
    counts = count_delivered(successor, server), count_delivered(server, successor)

    fleet.start_controller()
    wait_until(lambda: find_vm(fleet, successor.mac).get("tags") == [9], "the entry has tag 9")
    fleet.run_overlayctl("wait")
    require(poll_until(lambda: count_delivered(successor, server) == 0, 10), "the rules deny tag 9")
    return any(counts), (f"without a controller, the VM with the denied tag 9 sent {counts[0]} and "
                         f"received {counts[1]} of 20 frames")


run_scenario(run_test, CloudFleet)
