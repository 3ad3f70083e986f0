#!/usr/bin/python3 -B
"""Processes that measure the machine's and the underlay's delays, with no part of the product.

Each prints a line of START_NS END_NS DELAY_NS for every delay over MIN_DELAY_NS. `receive` adds the
index of the sending machine.
"""

import argparse
import array
import fcntl
import os
import socket
import struct
import sys
import threading
import time

INTERVAL_NS = 4_000_000
MIN_DELAY_NS = 5_000_000
PORT = 7000
SIOCETHTOOL, ETHTOOL_GLINK = 0x8946, 0xA
DATAGRAM = struct.Struct("!qH")


def print_delay(start_ns, end_ns, *columns):
    if end_ns - start_ns > MIN_DELAY_NS:
        line = " ".join(map(str, (start_ns, end_ns, end_ns - start_ns, *columns)))
        os.write(sys.stdout.fileno(), f"{line}\n".encode())


def watch_cpu(cpu, get_time_ns):
    """At real-time priority, only the kernel or a hypervisor can delay the end of a sleep."""
    os.sched_setaffinity(0, [cpu])
    while True:
        due_ns = get_time_ns() + INTERVAL_NS
        time.sleep(INTERVAL_NS / 1e9)
        print_delay(due_ns, get_time_ns())


def watch_rtnl_lock(get_time_ns):
    """Linux takes the lock for every ethtool request, also for one that only reads."""
    command = array.array("I", [ETHTOOL_GLINK, 0])
    request = struct.pack("16sP16x", b"lo", command.buffer_info()[0])
    with socket.socket() as control:
        while True:
            start_ns = get_time_ns()
            fcntl.ioctl(control, SIOCETHTOOL, request)
            print_delay(start_ns, get_time_ns())
            time.sleep(INTERVAL_NS / 1e9)


def send_datagrams(machine_index, addresses, get_time_ns):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            for address in addresses:
                sender.sendto(DATAGRAM.pack(get_time_ns(), machine_index), (address, PORT))
            time.sleep(INTERVAL_NS / 1e9)


def receive_datagrams(get_time_ns):
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("", PORT))
        while True:
            sent_ns, machine_index = DATAGRAM.unpack(receiver.recv(DATAGRAM.size))
            print_delay(sent_ns, get_time_ns(), machine_index)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["cpus", "rtnl", "send", "receive"])
    parser.add_argument("--clock-offset-ns", type=int, required=True)
    parser.add_argument("--machine-index", type=int)
    parser.add_argument("--addresses", nargs="+")
    options = parser.parse_args()

    def get_time_ns():
        return time.monotonic_ns() + options.clock_offset_ns

    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
    if options.role == "cpus":
        for cpu in os.sched_getaffinity(0):
            threading.Thread(target=watch_cpu, args=[cpu, get_time_ns]).start()
    elif options.role == "rtnl":
        watch_rtnl_lock(get_time_ns)
    elif options.role == "send":
        send_datagrams(options.machine_index, options.addresses, get_time_ns)
    else:
        receive_datagrams(get_time_ns)


if __name__ == "__main__":
    main()
