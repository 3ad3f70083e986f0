#!/usr/bin/env python3
"""B1, ST8: a host that returns as kernel VXLAN above `switched` cannot be reconnected.

h1 reboots without overlayd and passes `overlayd gate`. The operator then rolls back and marks it
unmanaged. With --control the fleet is at `switched`, where those commands work.
"""
import shutil
import time

from adopted_fleet import add_guest, get_guest, run_adopt, run_on_host, start_kernel_fleet
from harness import IS_CONTROL, run_command, run_scenario
from operator_setup import OperatorFleet, Stream, get_address


def reboot_to_kernel(fleet):
    fleet.get_host(1).stop_daemon()
    run_command("ip", "link", "delete", "h1-eth0")
    run_command("ip", "netns", "delete", "h1")
    for name in ("run", "host"):
        shutil.rmtree(fleet.directory / "h1" / name)
    fleet.add_host(1, uplink_keys="vxlan_receive_port = 14789")
    fleet.get_host(1).run_overlayd("gate")
    run_on_host(1, f"""
        sysctl -qw net.ipv6.conf.default.disable_ipv6=1
        ip link add br7 up type bridge
        ip link add vxlan7 mtu 1550 master br7 up type vxlan id 7 dstport 4789 \
          local {get_address(1)}""")
    run_command("ip", "-n", "h2", "neighbor", "flush", "all")
    run_command("ip", "neighbor", "flush", "all")
    add_guest(1, 1)
    run_adopt(fleet, 1, "sync")


def test_return_to_kernel(fleet):
    start_kernel_fleet(fleet, 2)
    for index in (1, 2):
        fleet.get_host(index).start_daemon()
        run_adopt(fleet, index, "take-over")
    fleet.run_overlayctl("stage", "switched" if IS_CONTROL else "committed", "--all", "--wait")
    reboot_to_kernel(fleet)
    outputs = []
    for command in ("rollback switched --force --wait --skip-absent",
                    "host unmanage h1 --force --wait", "wait"):
        result = fleet.run_overlayctl(*command.split(), "--timeout", "8", check=False)
        outputs.append(f"{command}: exit status {result.returncode}, {result.output.strip()!r}")
    stream = Stream(get_guest(2), get_guest(1))
    time.sleep(1)
    counts = stream.finish_stream(7)
    return counts["lost"] != 0, "\n".join([*outputs, f"frames to h1: {counts}"])


run_scenario(test_return_to_kernel, OperatorFleet)
