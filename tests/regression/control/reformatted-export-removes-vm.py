#!/usr/bin/env python3
"""`apply` must refuse an outdated export in which the line `# exported at` is first or indented.

That line comes first if the operator deletes the optional `version = 1`. With --control, only the
line endings change, and a byte order mark is added.
"""
from control_setup import ControlFleet, format_host, format_network
from harness import run_scenario


def test_export(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1, "managed = false") + format_network("shop", 100))
    text = fleet.export_inventory()
    if is_control:
        variants = [text.replace("\n", "\r\n"), "\ufeff" + text]
    else:
        without_version = text[text.index("# exported at"):]
        variants = [without_version, "\ufeff" + without_version, text.replace("\n#", "\n  #")]
    removal_count = 0
    for variant in variants:
        fleet.add_vm("vm1", "shop", "h1", 1)
        result = fleet.apply_text(variant, check=False)
        if '"vm1"' not in fleet.export_inventory():
            removal_count += 1
        elif "would undo later edits" not in result.stderr:
            return True, f"apply gave another reason: {result.stderr}"
    return removal_count > 0, f"{removal_count} of {len(variants)} outdated files removed vm1"


run_scenario(test_export, ControlFleet)
