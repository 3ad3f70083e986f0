#!/usr/bin/env python3
"""The output of `nft list ruleset` must load again while overlayd runs.

h1 has a guest on a bridge and a table of its operator. The load must restore that table, and leave
the tables that overlayd's processes own as they are. --control saves only the operator's table.
"""

import re
import tempfile

from devices_setup import DeviceFleet, format_vm
from harness import run_isolated, run_shell, wait_until


def list_owned_tables():
    tables = re.findall(r"^table .*?^}$", run_shell("nft list ruleset", "h1"), re.M | re.S)
    return sorted(table for table in tables if "flags owner" in table)


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1)])
    fleet.start_hosts()
    run_shell(
        "ip link add bridge1 up type bridge; ip link set tap1 master bridge1; "
        "nft add table inet firewall",
        "h1",
    )
    wait_until(lambda: len(list_owned_tables()) == 7
               and sum('device "bridge1"' in table for table in list_owned_tables()) == 2,
               "overlayd and its device keeper have closed bridge1")
    owned_tables = list_owned_tables()
    with tempfile.NamedTemporaryFile() as file:
        selection = "table inet firewall" if is_control else "ruleset"
        output = run_shell(
            f"(echo flush ruleset; nft list {selection}) > {file.name}; "
            f"nft flush ruleset; nft -f {file.name} 2>&1 || true",
            "h1",
        )
    if output or "inet firewall" not in run_shell("nft list tables", "h1"):
        print(f"BUG: the saved ruleset was not loaded: {output[:600]}")
        return 1
    if list_owned_tables() != owned_tables:
        print(f"BUG: the owned tables changed from {owned_tables} to {list_owned_tables()}")
        return 1
    print("OK: the saved ruleset was loaded")
    return 0


run_isolated(run_test)
