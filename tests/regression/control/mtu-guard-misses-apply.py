#!/usr/bin/env python3
"""An `apply` that lowers a running VM's usable MTU needs --accept-mtu-reduction (CL9).

One file renames vm1 and gives it 15 tags. Another lowers the `underlay_mtu` of an unmanaged host.
With --control, the file only sets the tags.
"""
from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario

TAGS = f"tags = {list(range(1, 16))}"


def format_inventory(name="vm1", settings="", underlay_mtu=1600):
    return (format_host("h1", 1) + format_host("h2", 2) +
            format_host("h3", 3, f"managed = false\nunderlay_mtu = {underlay_mtu}") +
            format_network("shop", 100) +
            format_vm("vm1", "shop", "h1", 1, settings).replace('"vm1"', f'"{name}"', 1) +
            format_vm("vm2", "shop", "h2", 2) + format_vm("vm3", "shop", "h3", 3))


def test_apply(fleet, is_control):
    fleet.start_control_plane()
    fleet.apply_text(format_inventory())
    for number in (1, 2):
        fleet.start_host(f"h{number}", number)
    fleet.run_overlayctl("stage", "switched", "--all", "--wait")
    source, destination = Guest("vm1", 1), Guest("vm2", 2)
    if count_delivered_frames(source, destination, frame_size=1514) != 50:
        raise SetupError("1,514-byte frames are lost before the apply")
    texts = ([format_inventory(settings=TAGS)] if is_control else
             [format_inventory("web", TAGS), format_inventory(underlay_mtu=1400)])
    statuses = [fleet.apply_text(text, "--wait", check=False).returncode for text in texts]
    frame_count = count_delivered_frames(source, destination, frame_size=1514)
    # These change no usable MTU.
    fleet.apply_text(format_inventory("web", underlay_mtu=1700))
    return (frame_count < 50 or set(statuses) != {3},
            f"apply exited {statuses}, expected 3; delivered {frame_count} of 50 full-size frames")


run_scenario(test_apply, ControlFleet)
