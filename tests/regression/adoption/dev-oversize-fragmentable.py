#!/usr/bin/env python3
"""Oversize IPv4 without DF toward a VXLAN device with `dev` must arrive in fragments.

The bridge has a filter, so frames cannot bypass it. With --control, the device has no `dev`.
"""

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import run_scenario, wait_until


def check_delivery(fleet, is_control, has_filter=True):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100, "" if is_control else "dev eth0")
        if has_filter:
            host.run_shell("nft 'add table bridge t; add chain bridge t c { type filter hook "
                           "forward priority 0; }; add rule bridge t c tcp dport 23 drop'")
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    sender, receiver = guests
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(*fleet.hosts)
    for guest in guests:
        # br_netfilter would fragment the packets itself.
        guest.host.run_shell(f"ip link set {guest.port} mtu 9000; "
                             "sysctl -qew net.bridge.bridge-nf-call-iptables=0")
        guest.run_shell("ip link set eth0 mtu 9000")
    wait_until(lambda: "bytes from" in sender.run_shell(f"ping -c1 -W1 {receiver.ipv4} || true"),
               "the guests communicate")

    def is_bypassing():
        """A pair's frames pass the bridge until overlayd has published its route."""
        def count_bypassed_frames():
            return [host.get_status()["counters"].get("sent_bypass", 0) for host in fleet.hosts]

        old_counts = count_bypassed_frames()
        sender.run_shell(f"ping -c1 -W1 {receiver.ipv4}")
        return all(new > old for new, old in zip(count_bypassed_frames(), old_counts))

    if not has_filter:
        wait_until(is_bypassing, "both directions bypass their bridge")
    output = sender.run_shell(f"ping -c3 -W3 -s8000 -Mdont {receiver.ipv4} || true")
    reply_count = output.count("bytes from")
    return reply_count < 3, f"{reply_count} of 3 packets of 8,028 bytes were answered"


if __name__ == "__main__":
    run_scenario(check_delivery, AdoptionFleet)
