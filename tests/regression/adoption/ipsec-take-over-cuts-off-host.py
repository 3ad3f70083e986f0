#!/usr/bin/env python3
"""take-over must refuse or preserve a host whose VXLAN packets are protected by transport-mode ESP.

The scenario needs the esp4 module, so it runs on Debian's kernel under QEMU.
With --control, the hosts have no IPsec policy.
"""

from adoption_setup import AdoptionFleet
from harness import count_delivered, run_scenario, wait_for_delivery
from debian_kernel import run_on_debian_kernel
from esp_policies import KERNEL_MODULES, protect_direction

FRAME_COUNT = 20


def check_scenario(fleet, is_control):
    receiver, sender = fleet.create_guests(1, 2)
    fleet.apply_guests(receiver, sender)
    if not is_control:
        protect_direction(sender.host, receiver.host, 0x101)
        protect_direction(receiver.host, sender.host, 0x102)
    wait_for_delivery(sender, receiver)
    receiver.host.start_daemon()
    result = receiver.host.run_adopt("take-over", "--clsact", check=False)
    delivered_count = count_delivered(sender, receiver, FRAME_COUNT)
    return delivered_count != FRAME_COUNT, (
        f"take-over exited {result.returncode}, and {delivered_count} of {FRAME_COUNT} frames "
        f"arrived; the host's error is {receiver.host.get_status().get('error')!r}")


run_on_debian_kernel(*KERNEL_MODULES)
run_scenario(check_scenario, AdoptionFleet)
