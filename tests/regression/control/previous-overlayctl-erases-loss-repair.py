#!/usr/bin/env python3
"""An `export` and `apply` with the overlayctl of PREVIOUS_RELEASE must not turn off loss_repair.

With --control, the current overlayctl runs both commands.
"""
import os
from pathlib import Path

from control_setup import ControlFleet, format_host, format_network
from harness import run_scenario

HOST = format_host("h1", 1, "managed = false")


def test_round_trip(fleet, is_control):
    current = fleet.bin_directory
    client = current if is_control else Path(os.environ["PREVIOUS_RELEASE"]).resolve()
    fleet.start_control_plane()
    fleet.apply_text(HOST + format_network("shop", 100, "loss_repair = true"))

    fleet.bin_directory = client
    fleet.apply_text(fleet.export_inventory(), check=False)
    fleet.bin_directory = current
    if "loss_repair = true" not in fleet.export_inventory():
        return True, "an unchanged export has turned off loss_repair"

    # The current client can turn it off, and then either client's `apply` succeeds.
    fleet.apply_text(HOST + format_network("shop", 100))
    fleet.bin_directory = client
    fleet.apply_text(HOST + format_network("shop", 100, 'default = "deny"'))
    return False, "loss_repair has survived the export"


run_scenario(test_round_trip, ControlFleet)
