#!/usr/bin/env python3
"""take-over must keep a source filter at the reassembly's priority working, or refuse it by name.

The filter passes only the tenant's subnet. After a refusal, it moves to the priority -450, and the
fragments must arrive. With --control, it has that priority from the start.
"""

from adoption_setup import AdoptionFleet
from harness import SetupError, run_scenario, wait_for_delivery
from tenant_fragments import TEXT_COUNT, TEXTS, send_fragment

FIREWALL = """add table ip firewall
delete table ip firewall
table ip firewall {{
  chain sources {{
    type filter hook prerouting priority {}; iifname "br100" ip saddr != 10.0.0.0/24 drop
  }}
}}
"""


def count_fragments(sender, receiver, identification):
    for is_first in (True, False):
        send_fragment(sender, receiver, identification, is_first, TEXTS[0])
    return b"".join(receiver.read_frames()).count(TEXTS[0]) // TEXT_COUNT


def check_delivery(fleet, is_control):
    guests = fleet.create_guests(1, 1)
    [host] = fleet.hosts
    fleet.apply_guests(*guests)
    host.run_shell("sysctl -qw net.bridge.bridge-nf-call-iptables=1")
    host.run_command("nft", "-f", "-", input_text=FIREWALL.format(-450 if is_control else -400))
    if count_fragments(*guests, 1) != 2:
        raise SetupError("the kernel drops the fragments")
    host.start_daemon()
    result = host.run_adopt("take-over", check=False)
    if result.returncode != 0:
        if is_control or "chain sources of table firewall" not in result.stderr:
            return True, f"take-over exited {result.returncode}: {result.stderr!r}"
        host.run_command("nft", "-f", "-", input_text=FIREWALL.format(-450))
        host.run_adopt("take-over")
    wait_for_delivery(*guests)
    count = count_fragments(*guests, 2)
    return count != 2, f"{count} of 2 fragments arrived after the take-over"


run_scenario(check_delivery, AdoptionFleet)
