#!/usr/bin/env python3
"""After finalize, overlayd-geneve must start after a reboot although another service of the host
has UDP port 4789. With --control that service uses port 8472."""
import time

from core_setup import CoreFleet
from harness import SetupError, UdpFrameStream, run_scenario, wait_until

START_TIMEOUT = 20


def test_start_with_foreign_port(fleet, is_control):
    peer, host = fleet.add_next_host(), fleet.add_next_host()
    source, destination = fleet.add_vm(peer), fleet.add_vm(host)
    fleet.start_fleet("contracted")
    fleet.run_overlayctl("finalize", "--wait")
    if host.attempt_handover(timeout_s=40, build="overlayd-geneve") != 0:
        raise SetupError("the handover to overlayd-geneve failed")
    host.run_shell(f"ip link add other0 type vxlan id 5 dstport {8472 if is_control else 4789}")
    wait_until(
        lambda: host.run_command("ip", "link", "set", "other0", "up", check=False).returncode == 0,
        "the UDP port of other0", 5,
    )
    # A restart within one boot works beside the device.
    host.kill_daemon()
    host.start_daemon(build="overlayd-geneve")

    host.cut_power()
    exit_statuses = []
    deadline = time.monotonic() + START_TIMEOUT
    host.daemon = host.launch_daemon(build="overlayd-geneve")
    while time.monotonic() < deadline and not host.is_live():
        time.sleep(0.1)
        if host.daemon.poll() is not None:
            # As overlayd.service does, with Restart=always and RestartSec=100ms.
            exit_statuses.append(host.daemon.returncode)
            host.daemon = host.launch_daemon(build="overlayd-geneve")
    if not host.is_live():
        print("\n".join(host.read_log().splitlines()[-4:]))
        return True, (f"overlayd-geneve is not live {START_TIMEOUT} s after a reboot: "
                      f"{len(exit_statuses)} starts exited with {sorted(set(exit_statuses))}")
    stream = UdpFrameStream(source, destination)
    time.sleep(1)
    counts = stream.finish_stream()
    return counts["lost"] > 0, f"overlayd-geneve is live after a reboot: {counts}"


run_scenario(test_start_with_foreign_port, CoreFleet)
