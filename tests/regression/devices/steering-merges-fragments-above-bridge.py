#!/usr/bin/env python3
"""With receive packet steering, the host must reassemble nothing for a macvlan above a bridge.

vm1 broadcasts a fragmented datagram. While the TAP device is the bridge's only port, vm2 must get
it. Beside a second port, that port must. With --control, the datagram needs no fragments.
"""

import socket

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, SetupError, format_mac, open_socket, run_isolated, run_shell


def is_delivered(namespace, payload):
    receiver = open_socket(namespace, socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("", 9000))
    receiver.settimeout(5)
    sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    sender.sendto(payload, ("10.0.0.255", 9000))
    try:
        return receiver.recv(1 << 16) == payload
    except TimeoutError:
        return False


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    fleet.get_host(1).start_daemon()
    run_shell("ip netns add vm2; ip netns add second")
    run_shell(
        "ip link add bridge2 up type bridge; ip tuntap add tap2 mode tap; "
        "ip link set tap2 master bridge2 up; "
        "ip link add link bridge2 name eth0 netns vm2 type macvlan",
        "h2",
    )
    run_shell(
        f"ip link set eth0 address {format_mac(2)} up; " "ip address add 10.0.0.2/24 dev eth0",
        "vm2",
    )
    # `ip netns exec` mounts the namespace's sysfs.
    run_shell("ip netns exec h2 sh -c 'echo 1 > /sys/class/net/tap2/queues/rx-0/rps_cpus'")
    fleet.get_host("h2").start_command(
        [
            "ip", "netns", "exec", "h2", BIN_DIRECTORY / "overlayd", "--config",
            fleet.directory / "h2/overlayd.toml",
        ]
    )
    fleet.attach_guest(1, 1)
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2")
    payload = bytes(range(250)) * (4 if is_control else 36)
    deliveries = [is_delivered("vm2", payload)]
    run_shell("ip link add port up master bridge2 type veth peer name eth0 netns second", "h2")
    run_shell("ip link set eth0 up; ip address add 10.0.0.3/24 dev eth0", "second")
    if count_ping_replies(1, 2) == 0:
        raise SetupError("vm1 does not reach vm2 beside the second port")
    deliveries.append(is_delivered("second", payload))
    fragment_count = int(run_shell("nstat -asz IpReasmReqds", "h2").split()[2])
    is_bug = fragment_count != 0 or not all(deliveries)
    print(f"{'BUG' if is_bug else 'OK'}: h2 queued {fragment_count} fragments; the datagrams "
          f"arrived: {deliveries}")
    return int(is_bug)


run_isolated(run_test)
