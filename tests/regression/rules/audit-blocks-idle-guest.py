#!/usr/bin/env python3
"""Turning on an audit makes an idle guest of an adopted host unreachable.

The port of db is identified by its `interface` name, and db has sent nothing since the bridge's
entry expired, before the take-over. Step 2 of "Replacing an iptables security group" then blocks
the port, so db gets no ARP request that it could answer. A refusal of the edit, or a warning,
counts as a fix. The script sets `ageing_time` to 3 s in place of 300 s. --control leaves out the
audit.
"""

import time

from harness import Fleet, Layout, LinuxGuest, run_scenario, wait_until
from rules_setup import NETWORK

PING_COUNT = 8
LAYOUT = Layout(has_libvirt_addresses=False, bridge_options="mcast_snooping 0 ageing_time 300")


def run_test(fleet, is_control):
    web, db = (LinuxGuest(host, name=name)
               for host, name in zip(fleet.create_hosts(2, LAYOUT), ("web", "db")))
    for guest in (web, db):
        guest.run_shell("sysctl -qw net.ipv6.conf.eth0.disable_ipv6=1")
    fleet.apply_inventory()
    wait_until(lambda: db.mac not in db.host.run_shell("bridge fdb show"), "db's entry expires")
    fleet.adopt_hosts()
    if not is_control:
        result = fleet.run_overlayctl(
            "network", "set", NETWORK, "--stateful=true", "--default=deny", "--audit=true",
            "--wait", check=False)
        print(result.output)
        if result.returncode != 0 or "warning" in result.output.lower():
            return False, f"the command exited {result.returncode}, or warned"
    time.sleep(1)
    reply_count = sum(web.can_ping(db.ipv4) for _ in range(PING_COUNT))
    print(fleet.run_overlayctl("status").stdout)
    return reply_count == 0, f"db answered {reply_count} of {PING_COUNT} pings"


run_scenario(run_test, Fleet, 110)
