#!/usr/bin/env python3
"""A QEMU guest whose driver starts while overlayd is down must work once overlayd is back.

h1's overlayd is killed after QEMU has connected, and started when the guest has booted. With
--control it is killed only after the boot.
"""

import signal
import threading
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import run_isolated, wait_until
from qemu_vm import QemuVm


def wait_for_connection(fleet):
    wait_until(
        lambda: fleet.get_host(1).get_counters().get("connections"), "QEMU has connected", 40
    )


def kill_after_connection(fleet):
    wait_for_connection(fleet)
    time.sleep(0.3)
    fleet.get_host(1).stop_daemon(signal.SIGKILL)


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, port="vhost-user"), format_vm(2, 2)])
    fleet.start_hosts()
    fleet.attach_guest(2, 2)
    killer = threading.Thread(target=kill_after_connection, args=(fleet,))
    if not is_control:
        killer.start()
    guest = QemuVm(fleet, 1, 1)
    if is_control:
        killer.start()
    killer.join()
    fleet.get_host(1).start_daemon()
    wait_for_connection(fleet)
    reply_count = count_ping_replies(2, 1, 20)
    guest.run_shell("ping -c 2 -W 1 10.0.0.2")
    print(f"{'OK' if reply_count else 'BUG'}: {reply_count} of 20 pings were answered; "
          f"h1 has error {fleet.get_host(1).get_status()['error']!r} "
          f"and {fleet.get_host(1).get_counters()}")
    return int(reply_count == 0)


run_isolated(run_test)
