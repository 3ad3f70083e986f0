#!/usr/bin/env python3
"""AD5: after a handover to another state_directory, a reboot ends the adoption.

--control hands over with the same state_directory.
"""
import shutil
import time

from adopted_fleet import add_guest, get_guest, run_adopt, run_on_host, start_kernel_fleet
from operator_fleet import IS_CONTROL, Stream, get_address, run_command, run_test, wait_until


def reboot_host(fleet):
    """Replaces h1's namespace and runtime directory, and keeps its configuration and state."""
    config_text = fleet.get_config_file(1).read_text()
    fleet.stop_daemon(1)
    run_command("ip", "link", "delete", "h1")
    run_command("ip", "netns", "delete", "h1")
    for name in ("run", "host"):
        shutil.rmtree(fleet.directory / "h1" / name)
    fleet.create_host(1)
    fleet.get_config_file(1).write_text(config_text)
    run_on_host(1, f"""
        sysctl -qw net.ipv6.conf.default.disable_ipv6=1
        ip link add br7 up type bridge
        ip link add vxlan7 mtu 1550 master br7 up type vxlan id 7 dstport 4789 \
          local {get_address(1)}""")
    run_command("ip", "-n", "h2", "neighbor", "flush", "all")
    run_command("ip", "neighbor", "flush", "all")
    add_guest(1, 1)
    fleet.start_daemon(1)


def test_state_directory(fleet):
    start_kernel_fleet(fleet, 2)
    for index in (1, 2):
        fleet.start_daemon(index)
        run_adopt(fleet, index, "take-over")
    config_file = fleet.get_config_file(1)
    if not IS_CONTROL:
        config_file.write_text(config_file.read_text().replace('"state"', '"new-state"'))
    previous = fleet.daemons[1]
    process = fleet.start_daemon(1, "--handover", should_wait=False)
    wait_until(lambda: previous.poll() is not None or process.poll() is not None, 15)
    if process.poll() is not None:
        return IS_CONTROL, "the handover was refused"
    fleet.run_ctl("wait")
    time.sleep(1)
    reboot_host(fleet)
    time.sleep(1)
    stream = Stream(get_guest(2), get_guest(1))
    time.sleep(1)
    counts = stream.finish_stream(7)
    error = fleet.get_host_status(1)["error"]
    return counts["lost"] != 0, f"after the reboot: {counts}; the host's error is {error!r}"


run_test(test_state_directory)
