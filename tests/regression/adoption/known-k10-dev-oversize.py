#!/usr/bin/env python3
"""K10: an oversize frame toward a VXLAN device with `dev`. With --control, it has no `dev`."""

from adoption_setup import AdoptionFleet, LinuxGuest
from harness import run_scenario, wait_until


def check_signal(fleet, is_control):
    guests = []
    for index, host in enumerate(fleet.create_hosts(2), 1):
        host.create_bridge(100, "" if is_control else "dev eth0")
        guests.append(LinuxGuest(host, 100, f"52:54:00:00:00:0{index}", f"vnet{index}", index))
    sender, receiver = guests
    fleet.apply_guests(*guests)
    sender.host.start_daemon()
    result = sender.host.run_adopt("take-over", check=False)
    if result.returncode == 3:
        return False, f"take-over refused: {' '.join(result.stderr.split())}"
    result.check_returncode()
    sender.host.run_shell(f"ip link set {sender.port} mtu 9000")
    sender.run_shell("ip link set eth0 mtu 9000")
    wait_until(
        lambda: sender.run_command("ping", "-c1", "-W1", receiver.ipv4, check=False).returncode
        == 0,
        "the guests communicate",
    )
    output = sender.run_command(
        "ping", "-c3", "-W3", "-s8000", "-Mdo", receiver.ipv4, check=False
    ).stdout
    has_signal = "mtu" in output
    return (
        not has_signal,
        f"3 packets of 8,028 bytes with DF got {'a' if has_signal else 'no'} signal",
    )


run_scenario(check_signal, AdoptionFleet)
