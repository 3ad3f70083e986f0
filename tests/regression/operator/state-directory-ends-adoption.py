#!/usr/bin/env python3
"""AD5: after a handover to another state_directory, a reboot ends the adoption.

--control hands over with the same state_directory.
"""
import shutil
import time

from adopted_fleet import add_guest, get_guest, run_adopt, run_on_host, start_kernel_fleet
from harness import IS_CONTROL, poll_until, run_command, run_scenario
from operator_setup import OperatorFleet, Stream, get_address


def reboot_host(fleet):
    """Replaces h1's namespace and runtime directory, and keeps its configuration and state."""
    config_text = fleet.get_host(1).config_path.read_text()
    fleet.get_host(1).stop_daemon()
    run_command("ip", "link", "delete", "h1-eth0")
    run_command("ip", "netns", "delete", "h1")
    for name in ("run", "host"):
        shutil.rmtree(fleet.directory / "h1" / name)
    fleet.add_host(1)
    fleet.get_host(1).config_path.write_text(config_text)
    run_on_host(1, f"""
        sysctl -qw net.ipv6.conf.default.disable_ipv6=1
        ip link add br7 up type bridge
        ip link add vxlan7 mtu 1550 master br7 up type vxlan id 7 dstport 4789 \
          local {get_address(1)}""")
    run_command("ip", "-n", "h2", "neighbor", "flush", "all")
    run_command("ip", "neighbor", "flush", "all")
    add_guest(1, 1)
    fleet.get_host(1).start_daemon()


def test_state_directory(fleet):
    start_kernel_fleet(fleet, 2)
    for index in (1, 2):
        fleet.get_host(index).start_daemon()
        run_adopt(fleet, index, "take-over")
    config_file = fleet.get_host(1).config_path
    if not IS_CONTROL:
        config_file.write_text(config_file.read_text().replace('"state"', '"new-state"'))
    previous = fleet.get_host(1).daemon
    process = fleet.get_host(1).start_daemon("--handover", waits=False)
    poll_until(lambda: previous.poll() is not None or process.poll() is not None, 15)
    if process.poll() is not None:
        return IS_CONTROL, "the handover was refused"
    fleet.run_overlayctl("wait")
    time.sleep(1)
    reboot_host(fleet)
    time.sleep(1)
    stream = Stream(get_guest(2), get_guest(1))
    time.sleep(1)
    counts = stream.finish_stream(7)
    error = fleet.get_host(1).get_status()["error"]
    return counts["lost"] != 0, f"after the reboot: {counts}; the host's error is {error!r}"


run_scenario(test_state_directory, OperatorFleet)
