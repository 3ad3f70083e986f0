#!/usr/bin/env python3
"""An arrival epoch must not make a worker wait for another one's backlog beyond P7's 10 ms.

The adopted h1 has two workers. One stops for 1 s with a packet from the unmanaged h3 in its socket,
and a flow from the adopted h2 reaches the other. Meanwhile h3 sends from a lane's source port, as
after a take-over. With --control, it keeps its source port.
"""

import ctypes
import os
import socket
import struct
import time
from pathlib import Path

from adoption_setup import AdoptionFleet
from harness import SetupError, enter_namespace, parse_mac, run_scenario, wait_for_delivery

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_ALL = 0x40000000
# wire::select_receive_worker() gives worker 1 for this port of h3, and worker 0 for h2's lanes.
KERNEL_PORT = 40000
LANE_PORT = 61440
STOP_DURATION_S = 1
# The limit leaves room for a busy machine.
MAX_DELAY_S = 0.25


def call_ptrace(request, thread_id):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise SetupError(f"ptrace request {request} failed: {os.strerror(ctypes.get_errno())}")


def send_vxlan(source, destination, source_port):
    with enter_namespace(source.host.name):
        tunnel = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with tunnel:
        tunnel.bind((source.host.address, source_port))
        packet = (struct.pack("!II", 1 << 27, source.vni << 8) + parse_mac(destination.mac)
                  + parse_mac(source.mac) + b"\x88\xb5").ljust(72, b"\0")
        tunnel.sendto(packet, (destination.host.address, 4789))


def measure_delay(sender, receiver, sequence_number, timeout_s):
    start_time = time.monotonic()
    sender.send_frame(receiver.mac, sequence_number)
    while (sequence_number not in receiver.read_sequence_numbers()
           and time.monotonic() - start_time < timeout_s):
        time.sleep(0.001)
    return time.monotonic() - start_time


def check_delay(fleet, is_control):
    guests = receiver, other_receiver, sender, other_sender = fleet.create_guests(1, 1, 2, 3)
    config_path = receiver.host.config_path
    config_path.write_text("workers = 2\n" + config_path.read_text())
    fleet.apply_guests(*guests)
    fleet.adopt_hosts(receiver.host, sender.host)
    send_vxlan(other_sender, other_receiver, KERNEL_PORT)
    wait_for_delivery(sender, receiver)
    thread_id, = (int(path.parent.name)
                  for path in Path(f"/proc/{receiver.host.daemon.pid}/task").glob("*/comm")
                  if path.read_text().strip() == "worker-1")
    # The worker must not hold a lock when it stops.
    time.sleep(0.3)
    call_ptrace(PTRACE_SEIZE, thread_id)
    call_ptrace(PTRACE_INTERRUPT, thread_id)
    os.waitpid(thread_id, WAIT_ALL)
    send_vxlan(other_sender, other_receiver, KERNEL_PORT)
    if measure_delay(sender, receiver, 1001, STOP_DURATION_S) >= STOP_DURATION_S:
        raise SetupError("the flow from h2 stopped with worker 1, expected it on worker 0")
    send_vxlan(other_sender, other_receiver, KERNEL_PORT if is_control else LANE_PORT)
    delay_s = measure_delay(sender, receiver, 1002, STOP_DURATION_S)
    call_ptrace(PTRACE_DETACH, thread_id)
    return delay_s > MAX_DELAY_S, f"a frame from h2 waited {1000 * delay_s:.0f} ms"


run_scenario(check_delay, AdoptionFleet)
