#!/usr/bin/env python3
"""One tenant's incomplete multicast datagrams must not prolong a handover for the others.

vm1 broadcasts 30,000-byte UDP datagrams above its broadcast_limit_fps, so most of them lose some
fragments. h2 has 150 TAP ports of that network, and is handed over. With --control, vm1 sends below
its limit.
"""

import re
import socket
import threading
import time

from devices_setup import DatagramStream, DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, open_socket, run_isolated

RECEIVER_COUNT = 150
DATAGRAM_SIZE = 30000
MAX_DELAY_MS = 300


def send_broadcasts(sender, interval_s):
    while True:
        sender.sendto(bytes(DATAGRAM_SIZE), ("10.0.0.255", 5000))
        time.sleep(interval_s)


def run_test(is_control):
    fleet = DeviceFleet(
        2,
        [
            format_vm(1, 1, extra_lines="broadcast_limit_fps = 300"), format_vm(2, 1, "b"),
            format_vm(3, 2, "b"), *(format_vm(10 + index, 2) for index in range(RECEIVER_COUNT)),
        ],
    )
    fleet.start_hosts()
    for vm_number, host_number in ((1, 1), (2, 1), (3, 2)):
        fleet.attach_guest(vm_number, host_number)
    if count_ping_replies(2, 3, 2) == 0:
        raise SetupError("vm2 does not reach vm3")
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    threading.Thread(target=send_broadcasts, args=(sender, 0.25 if is_control else 0.03),
                     daemon=True).start()
    time.sleep(4)
    stream = DatagramStream(2, 3)
    try:
        fleet.get_host(2).hand_over()
        has_failed = False
    except SetupError:
        has_failed = True
    result = stream.finish_stream(1.5)
    log = fleet.get_host("h2").read_log()
    is_bug = has_failed or result["lost"] > 0 or result["max_delay_ms"] > MAX_DELAY_MS
    print(f"{'BUG' if is_bug else 'OK'}: the handover {'failed' if has_failed else 'succeeded'}; "
          f"the other tenant's stream: {result}; "
          f"{re.findall(r'paused for .*|did not commit .*|handover failed.*', log)}")
    return int(is_bug)


run_isolated(run_test)
