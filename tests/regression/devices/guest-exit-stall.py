#!/usr/bin/env python3
"""The end of one tenant's QEMU must not delay another tenant's frames.

vm3 (network b) is QEMU with 4 GiB of resident memory and gets SIGKILL. vm1 (network a) is on the
same host and sends to vm2. --control leaves QEMU running.
Optional: --memory-gib=N, --end=kill|quit|poweroff.
"""

import sys
import time

from devices_setup import DatagramStream, DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated
from qemu_vm import QemuVm

# The promise is 10 ms. The rest is a margin for a loaded machine.
MAX_DELAY_MS = 100
OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)


def run_test(is_control):
    fleet = DeviceFleet(
        2,
        [
            format_vm(1, 1), format_vm(2, 2), format_vm(3, 1, "b", "vhost-user"),
            format_vm(4, 2, "b"),
        ],
    )
    fleet.start_hosts()
    for vm_number, host_number in ((1, 1), (2, 2), (4, 2)):
        fleet.attach_guest(vm_number, host_number)
    guest = QemuVm(fleet, 3, 1, f"size={OPTIONS.get('--memory-gib', 4)}G,prealloc=on")
    if count_ping_replies(4, 3) == 0 or count_ping_replies(1, 2) == 0:
        raise SetupError("the guests do not reach each other")
    stream = DatagramStream(1, 2)
    time.sleep(1)
    end_method = "none" if is_control else OPTIONS.get("--end", "kill")
    if end_method == "kill":
        guest.process.kill()
    elif end_method == "quit":
        guest.process.terminate()
    elif end_method == "poweroff":
        print("poweroff -f", file=guest.process.stdin, flush=True)
    time.sleep(5)
    result = stream.finish_stream()
    is_delayed = result["max_delay_ms"] > MAX_DELAY_MS or result["lost"] != 0
    print(f"{'BUG' if is_delayed else 'OK'}: end of QEMU: {end_method}; the other tenant: {result}")
    return int(is_delayed)


run_isolated(run_test)
