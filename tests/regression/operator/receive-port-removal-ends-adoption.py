#!/usr/bin/env python3
"""AD5, IS3: without vxlan_receive_port, overlayd-geneve stops maintaining the classifier.

After `finalize`, an adopted host is handed over to overlayd-geneve, and the VXLAN setting is
removed from its configuration. --control keeps the setting.
"""
import time

from adopted_fleet import add_guest, get_guest, run_adopt, start_kernel_fleet
from harness import IS_CONTROL, format_mac, poll_until, run_scenario
from operator_setup import OperatorFleet, Stream


def count_received_frames(source, destination):
    stream = Stream(source, destination)
    time.sleep(0.5)
    stream.finish_stream(2)
    return len(stream.deliveries)


def test_port_removal(fleet):
    start_kernel_fleet(fleet, 2, host_by_vm={1: 1, 2: 2, 3: 1},
                       network_settings='rules = [{ source_tag = 99, action = "deny" }]')
    for index in (1, 2):
        fleet.get_host(index).start_daemon()
        run_adopt(fleet, index, "take-over")
    fleet.run_overlayctl("stage", "contracted", "--all", "--wait")
    fleet.run_overlayctl("finalize", "--wait")
    if not IS_CONTROL:
        fleet.get_host(1).write_config()
    previous = fleet.get_host(1).daemon
    process = fleet.get_host(1).start_daemon("--handover", build="overlayd-geneve", waits=False)
    poll_until(lambda: previous.poll() is not None or process.poll() is not None, 20)
    if process.poll() is not None:
        return IS_CONTROL, "the handover was refused"
    existing_count = count_received_frames(get_guest(2), get_guest(1))
    fleet.run_overlayctl("vm", "set-tags", "vm3", "99", "--wait")
    denied_count = count_received_frames(get_guest(3, 1), get_guest(1))
    fleet.run_overlayctl(
        "vm", "add", "vm4", "--network", "tenant", "--host", "h1", "--mac", format_mac(4), "--port",
        "adopted", "--wait",
    )
    add_guest(4, 1)
    time.sleep(1)
    new_count = count_received_frames(get_guest(2), get_guest(4, 1))
    return (denied_count != 0 or new_count == 0 or existing_count == 0,
            f"{denied_count} denied frames arrived, {new_count} frames reached a new VM and "
            f"{existing_count} an existing one; the host's error is "
            f"{fleet.get_host(1).get_status()['error']!r}")


run_scenario(test_port_removal, OperatorFleet)
