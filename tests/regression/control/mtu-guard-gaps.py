#!/usr/bin/env python3
"""A move that lowers a VM's usable MTU needs --accept-mtu-reduction (CL9).

Case 1, at `legacy`: a VM moves to a host with underlay_mtu = 1500. Case 2, at `switched`: a VM
with 15 tags leaves the only host of its network. With --control, the host has underlay_mtu = 1600
and the VM has one tag.
"""

from control_setup import (ControlFleet, Guest, count_delivered_frames, format_host, format_network,
                           format_vm)
from harness import SetupError, run_scenario

FULL_FRAME_SIZE = 1514


def is_reduced_without_refusal(fleet, name, number, host, peer):
    def count_frames(interface):
        return count_delivered_frames(Guest(interface, number), peer, frame_size=FULL_FRAME_SIZE)

    if count_frames(name) != 50:
        raise SetupError(f"full-size frames from {name} were lost before its move")
    result = fleet.run_overlayctl(
        "vm", "move", name, host, "--cold", "--interface", f"{name}-new", "--wait", check=False
    )
    return result.returncode == 0 and count_frames(f"{name}-new") != 50


def test_moves(fleet, is_control):
    tags = [1] if is_control else list(range(1, 16))
    fleet.start_control_plane()
    fleet.apply_text(
        "".join(format_host(f"h{number}", number) for number in (1, 2, 3)) +
        format_network("spread", 100) + format_vm("vm1", "spread", "h1", 1) +
        format_vm("vm2", "spread", "h2", 2) + format_network("local", 101) +
        format_vm("vm3", "local", "h1", 3) + format_vm("vm4", "local", "h1", 4, f"tags = {tags}"))
    fleet.start_host("h1", 1)
    fleet.start_host("h2", 2)
    fleet.start_host("h3", 3, underlay_mtu=1600 if is_control else 1500)
    fleet.run_overlayctl("wait")
    results = [is_reduced_without_refusal(fleet, "vm2", 2, "h3", Guest("vm1", 1))]
    if fleet.run_overlayctl("stage", "switched", "--all", "--wait", check=False).returncode == 0:
        results.append(is_reduced_without_refusal(fleet, "vm4", 4, "h2", Guest("vm3", 3)))
    return (any(results), f"{sum(results)} of 2 moves exited 0 without --accept-mtu-reduction and "
                          "left the VM unable to send 1,500-byte packets")


run_scenario(test_moves, ControlFleet)
