#!/usr/bin/env python3
"""The agent of a kernel VXLAN host reads all forwarding entries several times for each change, on
the thread that reports ports. Beside a large network, another tenant's new VMs are reported after
the 2 s for which adopted hosts keep their first frames.

The host has a VM in a network of 55,000 VMs, in which one VM a second is deleted. With --control,
that network has 1,000 VMs.
"""

import statistics
import threading
import time

from harness import poll_until, run_scenario, wait_for_delivery, wait_until
from limits_setup import LargeFleet, create_guest

LARGE_VNI, OTHER_VNI = 50, 100
NEW_GUEST_COUNT = 3


def delete_vms(fleet, stop_event):
    for guest in fleet.remote_guests:
        fleet.run_overlayctl("vm", "remove", guest.name)
        if stop_event.wait(1):
            return


def start_guest(host, receiver):
    """Returns whether its first frame arrived, and the seconds until any of its frames did."""
    guest = create_guest(host, OTHER_VNI)
    start_time = time.monotonic()
    first_number, later_number = 2 * guest.index, 2 * guest.index + 1
    guest.send_frame(receiver.mac, first_number)
    numbers = set()

    def has_arrived():
        guest.send_frame(receiver.mac, later_number)
        time.sleep(0.1)
        numbers.update(receiver.read_sequence_numbers())
        return later_number in numbers

    poll_until(has_arrived, 10)
    return first_number in numbers, time.monotonic() - start_time


def run_test(fleet, is_control):
    adopted_host, kernel_host = fleet.create_hosts(2)
    receiver, sender = create_guest(adopted_host, OTHER_VNI), create_guest(kernel_host, OTHER_VNI)
    create_guest(kernel_host, LARGE_VNI)
    remote_hosts = fleet.add_remote_hosts(1000)
    vm_count = 1000 if is_control else 55_000
    for index in range(vm_count):
        fleet.add_remote_guest(remote_hosts[index % 1000], LARGE_VNI)
    fleet.apply_large_inventory(host_keys="reports_ports = true")
    adopted_host.take_over()
    kernel_host.start_agent(["agent", f"--agent-directory={kernel_host.directory}/agent"] + [
        f"--{name}-directory={kernel_host.directory}/{name}"
        for name in ("libvirt", "proxmox", "incus")])
    wait_until(lambda: "forwarding entries" in kernel_host.get_log_path("agent").read_text(),
               "the agent has written the forwarding entries", 80)
    wait_for_delivery(sender, receiver)

    stop_event = threading.Event()
    thread = threading.Thread(target=delete_vms, args=(fleet, stop_event))
    thread.start()
    try:
        results = [start_guest(kernel_host, receiver) for _ in range(NEW_GUEST_COUNT)]
    finally:
        stop_event.set()
        thread.join()
    print("delays in seconds:", *(f"{delay_s:.2f}" for _, delay_s in results))
    lost_count = sum(not has_arrived for has_arrived, _ in results)
    median_s = statistics.median(delay_s for _, delay_s in results)
    return lost_count > NEW_GUEST_COUNT // 2, (
        f"beside a network of {vm_count} VMs, {lost_count} of {NEW_GUEST_COUNT} new VMs of another "
        f"network lost their first frame, and the median time to connectivity was "
        f"{median_s:.1f} s; "
        f"the receiver's drops are {adopted_host.get_drops()}")


run_scenario(run_test, LargeFleet)
