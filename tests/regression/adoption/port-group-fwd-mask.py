#!/usr/bin/env python3
"""Bridge ports with their own `group_fwd_mask` forward LLDP. With --control, no host is adopted."""

from adoption_setup import AdoptionFleet
from harness import SetupError, count_delivered, run_scenario, wait_for_delivery

LLDP_MAC = "01:80:c2:00:00:0e"


def check_link_local_frames(fleet, is_control):
    sender, *receivers = guests = fleet.create_guests(1, 1, 2)
    for guest in guests:
        for port in (guest.port, "vxlan100"):
            guest.host.run_shell(f"ip link set dev {port} type bridge_slave group_fwd_mask 0x4000")
    fleet.apply_guests(*guests)
    for receiver in receivers:
        wait_for_delivery(sender, receiver)
        if count_delivered(sender, receiver, 20, LLDP_MAC) != 20:
            raise SetupError("kernel VXLAN does not forward LLDP")
    for host in () if is_control else fleet.hosts:
        host.start_daemon()
        result = host.run_adopt("take-over", check=False)
        if result.returncode == 3:
            return False, f"take-over refused: {' '.join(result.stderr.split())}"
        result.check_returncode()
    counts = [count_delivered(sender, receiver, 20, LLDP_MAC) for receiver in receivers]
    return counts != [20, 20], (
        f"{counts[0]} of 20 LLDP frames reached a local and {counts[1]} of 20 " f"a remote guest"
    )


run_scenario(check_link_local_frames, AdoptionFleet)
