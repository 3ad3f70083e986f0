#!/usr/bin/env python3
"""With receive packet steering on a TAP device, the host's kernel must reassemble nothing.

It would do so on another CPU, at the same time as for other networks. vm1 broadcasts fragmented
datagrams to vm2 on a macvlan device. With --control, they need no fragments.
"""

import random
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, SetupError, open_socket, run_isolated, run_shell


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.get_host(1).start_daemon()
    run_shell("ip tuntap add tap2 mode tap; ip link set tap2 up", "h2")
    # `ip netns exec` mounts the namespace's sysfs.
    run_shell("ip netns exec h2 sh -c 'echo 1 > /sys/class/net/tap2/queues/rx-0/rps_cpus'")
    fleet.get_host("h2").start_command(
        [
            "ip", "netns", "exec", "h2", BIN_DIRECTORY / "overlayd", "--config",
            fleet.directory / "h2/overlayd.toml",
        ]
    )
    fleet.attach_guest(1, 1)
    fleet.attach_guest(2, 2)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    receiver = open_socket("vm2", socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("", 9000))
    receiver.settimeout(10)
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    is_intact = True
    for size in (1000,) if is_control else (1473, 9001, 65507):
        payload = random.Random(size).randbytes(size)
        sender.sendto(payload, ("10.0.0.255", 9000))
        is_intact &= receiver.recv(1 << 16) == payload
        time.sleep(0.05)
    fragment_count = int(run_shell("nstat -asz IpReasmReqds", "h2").split()[2])
    is_bug = fragment_count != 0 or not is_intact
    print(f"{'BUG' if is_bug else 'OK'}: h2 queued {fragment_count} fragments; the datagrams are "
          f"intact: {is_intact}")
    return int(is_bug)


run_isolated(run_test)
