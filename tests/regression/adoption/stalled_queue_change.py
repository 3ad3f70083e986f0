"""Delays overlayd's control thread while it holds the frames of a port whose queue it changes."""

import contextlib
import os
import select
import subprocess

from harness import SetupError, wait_until

# The argument of the sleep that follows the start of the hold, in src/bridge/port_queues.cc.
SLEEP_ARGUMENT = b"tv_nsec=200000}"
TRACE_TIMEOUT_S = 30


def get_queue_length(guest):
    return int(guest.host.run_shell(f"cat /sys/class/net/{guest.port}/tx_queue_len"))


def read_trace_until(tracer, expected):
    output = b""
    while expected not in output:
        is_readable = select.select([tracer.stderr], [], [], TRACE_TIMEOUT_S)[0]
        if not (data := is_readable and os.read(tracer.stderr.fileno(), 4096)):
            raise SetupError(f"strace did not print {expected!r}: {output!r}")
        output += data


@contextlib.contextmanager
def stall_queue_change(fleet, guest, is_control):
    """Arms a move of `guest` to h2. Unless `is_control`, the hold lasts until the block ends."""
    wait_until(lambda: get_queue_length(guest) == 8192, "the queue has its usual length")
    with subprocess.Popen(["strace", "-p", str(guest.host.daemon.pid), "-e", "clock_nanosleep",
                           "-e", "inject=clock_nanosleep:delay_enter=60000000"],
                          stderr=subprocess.PIPE) as tracer:
        try:
            read_trace_until(tracer, b"attached")
            fleet.run_overlayctl("vm", "move", guest.port, "h2")
            read_trace_until(tracer, SLEEP_ARGUMENT)
            if is_control:
                tracer.kill()
                wait_until(lambda: get_queue_length(guest) >= 16384, "the queue is long")
            yield
        finally:
            tracer.kill()
