#!/usr/bin/env python3
"""A netlink call that waits during the binding of a port must not stop another tenant's frames.

strace delays each netlink request of overlayd's control thread, as a holder of the RTNL lock does.
A VM then gets a further address while it sends from that address, and another tenant broadcasts
through the same worker. With --control, the VM is silent.
"""

import subprocess
import time

from harness import (BROADCAST_MAC, Fleet, FrameStream, SetupError, TapGuest, run_scenario,
                     wait_until)

FURTHER_MAC = "02:00:00:00:77:01"
REQUEST_DELAY_S = 1
TIMEOUT_S = 60


def run_test(fleet, is_control):
    first, second = fleet.create_hosts(2)
    sender, receiver = TapGuest(first), TapGuest(second)
    neighbor = TapGuest(second, vni=200)
    guest = TapGuest(first, vni=200)
    fleet.apply_inventory()
    fleet.adopt_hosts(first)
    stream = FrameStream(sender, receiver, frames_per_second=100, destination_mac=BROADCAST_MAC)
    stream.wait_for_progress()
    tracer = subprocess.Popen(
        ["strace", "-o", "/dev/null", "-p", str(first.daemon.pid), "-e", "trace=sendmsg,sendto",
         "-e", f"inject=sendmsg,sendto:delay_enter={REQUEST_DELAY_S}s"], stderr=subprocess.PIPE)
    if b"attached" not in tracer.stderr.readline():
        raise SetupError("strace cannot attach to overlayd")
    fleet.run_overlayctl("vm", "set", guest.name, "--extra-macs", FURTHER_MAC)

    def is_address_usable():
        guest.send_frame(BROADCAST_MAC, 1, source_mac=FURTHER_MAC)
        return neighbor.read_sequence_numbers()

    if not is_control:
        wait_until(is_address_usable, "the further address reaches the neighbor", TIMEOUT_S)
    time.sleep(3 * REQUEST_DELAY_S)
    tracer.terminate()
    tracer.wait()
    report = stream.finish_stream()
    return (report.max_gap_s >= 0.8 * REQUEST_DELAY_S or not report.is_clean,
            f"the other tenant lost {len(report.lost)} frames, and waited up to "
            f"{report.max_gap_s:.2f} s")


run_scenario(run_test, Fleet)
