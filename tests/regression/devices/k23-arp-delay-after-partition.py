#!/usr/bin/env python3
"""K23: a frame that is sent after a partition must not wait for the kernel's next ARP request.

A partition of over 60 s invalidates the neighbor entry. The script flushes the entry in a short
partition instead, and ends that just after an ARP request. --control keeps the entry.
"""

import socket
import statistics
import time

from devices_setup import DatagramStream, DeviceFleet, count_ping_replies, format_vm
from harness import SetupError, run_isolated, run_shell

TRIAL_COUNT = 5
MAX_DELAY_MS = 200
ETHER_TYPE_ARP = 0x0806


def run_test(is_control, prefix_length=24):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    run_shell(f"ip address replace 192.0.2.1/{prefix_length} dev eth0", "h1")
    fleet.start_hosts()
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    delays_ms = []
    for _ in range(TRIAL_COUNT):
        stream = DatagramStream(1, 2, interval_s=0.005)
        time.sleep(0.3)
        run_shell("ip link set uplink2 nomaster")
        if not is_control:
            run_shell("ip neighbor flush dev eth0", "h1")
        time.sleep(1)
        if not is_control:
            with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0) as listener:
                listener.bind(("underlay", ETHER_TYPE_ARP))
                listener.settimeout(5)
                listener.recv(2048)
        run_shell("ip link set uplink2 master underlay")
        end_time = time.time()
        time.sleep(1)
        stream.finish_stream(0.1)
        delays_ms.append(round(1000 * max(
            delay_s for _, send_time, delay_s in stream.arrivals if send_time > end_time)))
    is_bug = statistics.median(delays_ms) > MAX_DELAY_MS
    print(f"{'BUG' if is_bug else 'OK'}: frames sent after each partition waited up to "
          f"{delays_ms} ms")
    return int(is_bug)


if __name__ == "__main__":
    run_isolated(run_test)
