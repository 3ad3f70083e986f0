#!/usr/bin/env python3
"""After a restore has been completed with a current file, `apply` accepts any export that is
newer than the snapshot, and undoes the edits that followed that export.

With --control, the outdated export precedes the snapshot.
"""

from harness import LinuxGuest, run_scenario
from joined_fleet import JoinedFleet


def run_test(fleet, is_control):
    LinuxGuest(*fleet.create_hosts(1))
    fleet.join_hosts()
    fleet.adopt_in_one_wave()
    fleet.save_backup()
    fleet.run_overlayctl("network", "add", "shop", "--vni=7")
    outdated_text = fleet.run_overlayctl("export").stdout
    if is_control:
        fleet.save_backup()
    fleet.run_overlayctl("network", "set", "vni-100", "--rule=deny:66:any", "--wait")
    current_text = fleet.run_overlayctl("export").stdout
    assert fleet.apply_text(outdated_text, check=False).returncode == 3

    fleet.restore_etcd()
    fleet.apply_text(current_text, "--wait", "--skip-absent")
    result = fleet.apply_text(outdated_text, check=False)
    print(result.output)
    has_rule = "66" in str([network.get("rules") for network in fleet.read_inventory()["network"]])
    return not has_rule, (f"the outdated export's apply exited {result.returncode}, and the later "
                          f"rule is {'kept' if has_rule else 'gone'}")


run_scenario(run_test, JoinedFleet)
