#!/usr/bin/env python3
"""`apply` must accept what `export` writes (BK1, CT10).

A file of 54 MB lists 14,000 VMs with 250 extra_macs each. With --control, each VM has 100.
"""

from control_setup import ControlFleet, format_host, format_network
from harness import format_mac, run_scenario


def test_round_trip(fleet, is_control):
    extra_macs = ",".join(f'"0a00000000{index:02x}"' for index in range(100 if is_control else 250))
    fleet.controller_count = 1
    fleet.start_control_plane()
    first_result = fleet.apply_text(
        format_host("h1", 1, "managed = false") +
        "".join(format_network(f"n{vni}", vni) for vni in range(1, 9001)) +
        "".join(f'[[vm]]\nname="v{number}"\nnetwork="n{number % 9000 + 1}"\nhost="h1"\n'
                f'mac="{format_mac(number)}"\nextra_macs=[{extra_macs}]\n'
                for number in range(1, 14_001)), timeout=40, check=is_control)
    if first_result.returncode in (2, 3):
        return False, "the first apply was refused"
    exported = fleet.export_inventory()
    result = fleet.apply_text(exported, check=False, timeout=40)
    return (result.returncode != 0,
            f"apply exited {result.returncode} for an export of {len(exported)} bytes")


run_scenario(test_round_trip, ControlFleet)
