#!/usr/bin/env python3
"""A packet for an unmanaged host must arrive or get its signal if a router has a smaller MTU.

The router sends ICMP for packets with DF, and fragments the others. With --control, the sender is
not adopted. With --no-icmp, the sender gets no ICMP.
"""

import sys

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import run_command, run_scenario, wait_until


def check_signal(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100)
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    sender, receiver = guests
    fleet.apply_guests(*guests)
    run_command("sh", "-ec", "sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 "
                "net.ipv4.conf.switch.send_redirects=0; "
                f"ip route add {receiver.host.address} dev switch mtu lock 1400")
    sender.host.run_shell(f"ip route add {receiver.host.address} via 192.0.2.250")
    if not is_control:
        fleet.adopt_hosts(sender.host)
    wait_until(lambda: "bytes from" in sender.run_shell(f"ping -c1 -W1 {receiver.ipv4} || true"),
               "the guests communicate")
    if "--no-icmp" in sys.argv:
        run_command("nft", "add table ip faults; add chain ip faults output { type filter hook "
                    "output priority 0; }; add rule ip faults output ip protocol icmp drop")
    output = sender.run_shell(f"ping -c5 -W3 -s1472 -Mdo {receiver.ipv4} 2>&1 || true")
    reply_count, signal_count = output.count("bytes from"), output.count("mtu")
    return (reply_count + signal_count < 5,
            f"5 packets of 1,500 bytes got {reply_count} replies and {signal_count} signals")


run_scenario(check_signal, AdoptionFleet)
