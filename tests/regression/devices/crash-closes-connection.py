#!/usr/bin/env python3
"""No process may keep a vhost-user connection open once overlayd has crashed.

QEMU aborts if a migration's request gets no reply on a connection that it considers open. vm1
negotiates as QEMU does. --control stops overlayd with SIGTERM instead of SIGKILL.
"""

import select
import signal
import struct
import time

from device_fleet import Fleet, format_vm, run_in_private_namespaces
from virtio_driver import VirtioDriver

SET_PROTOCOL_FEATURES, PROTOCOL_FEATURE_RARP = 16, 1 << 2


def run_test(is_control):
    fleet = Fleet(1, [format_vm(1, 1, port="vhost-user")])
    fleet.start_hosts()
    driver = VirtioDriver(fleet.get_socket_path(1, 1))
    driver.connection.send(struct.pack("<IIIQ", SET_PROTOCOL_FEATURES, 1, 8, PROTOCOL_FEATURE_RARP))
    time.sleep(2)  # Exceeds the 1 s interval of overlayd's port checks.
    fleet.stop_host(1, signal.SIGTERM if is_control else signal.SIGKILL)
    is_closed = bool(select.select([driver.connection], [], [], 1)[0])
    print("OK: the connection is closed" if is_closed else "BUG: the connection is still open")
    return int(not is_closed)


run_in_private_namespaces(run_test)
