#!/usr/bin/env python3
"""`take-over` refuses a firewall that passes VXLAN only from unprivileged source ports.

With --control, the rule accepts every source port.
"""

from adoption_setup import AdoptionFleet
from harness import run_scenario, wait_for_delivery


def check_firewall(fleet, is_control):
    local, remote = fleet.create_guests(1, 2)
    fleet.apply_guests(local, remote)
    local.host.run_shell(
        "nft 'table ip host { chain input { type filter hook input priority 0; "
        f"udp sport {0 if is_control else 1024}-65535 udp dport {{ 4789, 6081, 14789 }} accept; "
        "iifname eth0 meta l4proto udp drop; }; }'"
    )
    local.host.start_daemon()
    result = local.host.run_adopt("take-over", check=False)
    if result.returncode != 0:
        local.host.run_adopt("take-over", "--force")
    wait_for_delivery(remote, local)
    return result.returncode != 0, (
        f"the firewall passes VXLAN to overlayd, and take-over exited {result.returncode}: "
        f"{' '.join(result.stderr.split())}"
    )


run_scenario(check_firewall, AdoptionFleet)
