#!/usr/bin/env python3
"""Once overlayd has crashed, a vhost-user connection must answer every request or be closed.

QEMU aborts if a migration's request gets no reply on a connection that it considers open. Without
a new overlayd, the connection must end. --control stops overlayd with SIGTERM instead of SIGKILL.
"""

import select
import signal
import time

from devices_setup import DeviceFleet, format_vm
from harness import run_isolated
from device_keeper import connect_guest, send_request, wait_for_checkpoint

ANSWERED_DURATION_S = 5


def run_test(is_control):
    fleet = DeviceFleet(1, [format_vm(1, 1, port="vhost-user")])
    fleet.start_hosts()
    driver = connect_guest(fleet)
    wait_for_checkpoint(fleet)
    deadline = time.monotonic() + ANSWERED_DURATION_S
    fleet.get_host(1).stop_daemon(signal.SIGTERM if is_control else signal.SIGKILL)
    driver.connection.settimeout(1)
    while time.monotonic() < deadline:
        try:
            if send_request(driver) is None:
                print("BUG: a request ended the connection")
                return 1
        except TimeoutError:
            print("BUG: a request had no reply for 1 s")
            return 1
        time.sleep(0.01)
    is_closed = bool(select.select([driver.connection], [], [], 5)[0])
    print("OK: the connection answered, and then ended" if is_closed else
          "BUG: the connection is still open")
    return int(not is_closed)


run_isolated(run_test)
