#!/usr/bin/env python3
"""The `apply` that completes a restore of etcd empties every VM's connection table.

web has opened UDP flows to db, which then only sends. etcd is restored from a snapshot that lacks
one unrelated edit, and the current inventory is applied, as docs/maintenance.md says. --control
makes the same edit and the same `apply` without the restore. --tap uses `tap` ports.
"""

import time

from harness import Fleet, run_scenario, wait_until
from rules_setup import (DB_TAG, OTHER_TAG, WEB_TAG, UdpFlow, add_rule, create_guests,
                         enforce_rules)

REPLY_COUNT = 20


def run_test(fleet, is_control):
    web, db, other = create_guests(
        fleet, 2, [("web", 0, [WEB_TAG]), ("db", 1, [DB_TAG]), ("other", 1, [])])
    add_rule(fleet, "allow", f"--from={WEB_TAG}",
             f"--to={DB_TAG}", "--protocol=udp", "--ports=5000")
    enforce_rules(fleet)
    flows = [UdpFlow(web, db, 5000, is_ipv6=is_ipv6).open_flow() for is_ipv6 in (False, True)]

    fleet.save_backup()
    fleet.run_overlayctl("vm", "set-tags", other.name, OTHER_TAG, "--wait")
    inventory = fleet.run_overlayctl("export").stdout
    if not is_control:
        fleet.destroy_etcd()
        fleet.restore_backup()
        wait_until(lambda: "apply" in fleet.run_overlayctl("status", check=False).output,
                   "status asks for an inventory", 60)
    counts_before = [flow.count_replies(REPLY_COUNT) for flow in flows]
    wait_until(lambda: fleet.apply_text(inventory, "--wait", "--skip-absent", check=False)
               .returncode == 0, "apply succeeds", 40)
    time.sleep(5)
    counts_after = [flow.count_replies(REPLY_COUNT) for flow in flows]
    return (
        min(counts_before + counts_after) < REPLY_COUNT,
        f"of {REPLY_COUNT} replies on each of two open UDP flows, {counts_before} arrived before "
        f"the apply, and {counts_after} 5 s after it",
    )


run_scenario(run_test, Fleet, 110)
