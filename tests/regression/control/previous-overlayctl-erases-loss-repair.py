#!/usr/bin/env python3
"""An `export` and `apply` with the overlayctl of PREVIOUS_RELEASE must not turn off loss_repair.

With --control, the current overlayctl runs both commands.
"""
import os
from pathlib import Path

import control_fleet
from control_fleet import format_host, format_network, run_test

HOST = format_host("h1", 1, "managed = false")


def test_round_trip(fleet, is_control):
    current = control_fleet.BIN_DIRECTORY
    client = current if is_control else Path(os.environ["PREVIOUS_RELEASE"]).resolve()
    fleet.start_control_plane()
    fleet.apply_inventory(HOST + format_network("shop", 100, "loss_repair = true"))

    control_fleet.BIN_DIRECTORY = client
    fleet.apply_inventory(fleet.export_inventory(), check=False)
    control_fleet.BIN_DIRECTORY = current
    if "loss_repair = true" not in fleet.export_inventory():
        return True, "an unchanged export has turned off loss_repair"

    # The current client can turn it off, and then either client's `apply` succeeds.
    fleet.apply_inventory(HOST + format_network("shop", 100))
    control_fleet.BIN_DIRECTORY = client
    fleet.apply_inventory(HOST + format_network("shop", 100, 'default = "deny"'))
    return False, "loss_repair has survived the export"


run_test(test_round_trip)
