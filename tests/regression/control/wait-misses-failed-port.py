#!/usr/bin/env python3
"""`vm add --wait` must fail if the port cannot be created, however many others have failed (CL7).

64 VMs of the host, and then one more, name an interface that is not a TAP device. With --control,
63 VMs have failed before.
"""
import subprocess

from control_setup import ControlFleet, format_host, format_network, format_vm
from harness import run_scenario


def test_wait(fleet, is_control):
    failed_count = 63 if is_control else 64
    numbers = range(100, 100 + failed_count)
    subprocess.run(["ip", "-batch", "-"], text=True, check=True, input="".join(
        f"link add vm{number} type bridge\n" for number in [*numbers, 200]))
    fleet.start_control_plane()
    fleet.apply_text(format_host("h1", 1) + format_network("shop", 100) + "".join(
        format_vm(f"vm{number}", "shop", "h1", number) for number in numbers))
    fleet.start_host("h1", 1)
    fleet.run_overlayctl("wait", check=False)
    result = fleet.add_vm("vm200", "shop", "h1", 200, "--wait", check=False, timeout=10)
    return (result.returncode == 0,
            f"with {failed_count} failed ports, vm add --wait exited {result.returncode} for a "
            "port that cannot be created")


run_scenario(test_wait, ControlFleet)
