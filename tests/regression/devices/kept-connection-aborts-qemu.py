#!/usr/bin/env python3
"""A live migration that starts just after a crash of overlayd must not abort QEMU.

h1's overlayd is killed and stays down for 4 s. The migration of vm1 starts 0.3 s after the crash.
--control starts it 4 s after the crash, when QEMU has seen the end of its connection.
"""

import contextlib
import signal
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated
from qemu_vm import QemuVm

OUTAGE_S = 4


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2)])
    fleet.start_hosts()
    fleet.attach_guest(2, 2)
    guest = QemuVm(fleet, 1, 1, memory_options=f"size={192 * 1024 + 8}K")
    if count_ping_replies(2, 1) == 0:
        raise SetupError("vm2 does not reach vm1")
    # The bandwidth keeps the migration from completing.
    guest.execute_command("migrate-set-parameters", **{"max-bandwidth": 100_000})
    time.sleep(2)  # Exceeds the 1 s interval of overlayd's port checks.
    fleet.get_host(1).stop_daemon(signal.SIGKILL)
    time.sleep(OUTAGE_S if is_control else 0.3)
    with contextlib.suppress(OSError):
        guest.execute_command("migrate", uri="exec:cat >/dev/null")
    time.sleep(OUTAGE_S)
    status = guest.process.poll()
    if status is not None:
        print(f"BUG: QEMU ended with status {status}: {fleet.read_log('qemu1')[-300:]}")
        return 1
    print("OK: QEMU runs")
    return 0


run_isolated(run_test)
