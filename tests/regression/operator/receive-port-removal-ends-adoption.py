#!/usr/bin/env python3
"""AD5, IS3: without vxlan_receive_port, overlayd-geneve stops maintaining the classifier.

After `finalize`, an adopted host is handed over to overlayd-geneve, and the VXLAN setting is
removed from its configuration. --control keeps the setting.
"""
import time

from adopted_fleet import add_guest, get_guest, run_adopt, start_kernel_fleet
from operator_fleet import IS_CONTROL, Stream, get_mac, run_test, wait_until


def count_received_frames(source, destination):
    stream = Stream(source, destination)
    time.sleep(0.5)
    stream.finish_stream(2)
    return len(stream.received)


def test_port_removal(fleet):
    start_kernel_fleet(fleet, 2, host_by_vm={1: 1, 2: 2, 3: 1},
                       network_settings='rules = [{ source_tag = 99, action = "deny" }]')
    for index in (1, 2):
        fleet.start_daemon(index)
        run_adopt(fleet, index, "take-over")
    fleet.run_ctl("stage", "contracted", "--all", "--wait")
    fleet.run_ctl("finalize", "--wait")
    if not IS_CONTROL:
        fleet.write_config(1)
    previous = fleet.daemons[1]
    process = fleet.start_daemon(1, "--handover", build="overlayd-geneve", should_wait=False)
    wait_until(lambda: previous.poll() is not None or process.poll() is not None, 20)
    if process.poll() is not None:
        return IS_CONTROL, "the handover was refused"
    existing_count = count_received_frames(get_guest(2), get_guest(1))
    fleet.run_ctl("vm", "set-tags", "vm3", "99", "--wait")
    denied_count = count_received_frames(get_guest(3, 1), get_guest(1))
    fleet.run_ctl("vm", "add", "vm4", "--network", "tenant", "--host", "h1", "--mac", get_mac(4),
                  "--port", "adopted", "--wait")
    add_guest(4, 1)
    time.sleep(1)
    new_count = count_received_frames(get_guest(2), get_guest(4, 1))
    return (denied_count != 0 or new_count == 0 or existing_count == 0,
            f"{denied_count} denied frames arrived, {new_count} frames reached a new VM and "
            f"{existing_count} an existing one; the host's error is "
            f"{fleet.get_host_status(1)['error']!r}")


run_test(test_port_removal)
