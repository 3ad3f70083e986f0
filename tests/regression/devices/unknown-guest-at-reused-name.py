#!/usr/bin/env python3
"""IS6: a reused VM name must not lead a guest that overlayd never identified to another network.

vm1 (network a) is removed while its guest runs, and a VM of network b gets the name. The guest
connects, and must be refused, while a guest that starts afterwards is admitted. On h1 the name
passes while overlayd is down, as in a restart from an earlier release. On h2, overlayd has its own
PID namespace and no SO_PEERPIDFD, as before Linux 6.5. --control keeps the name in network a.
"""

import ctypes
import signal
import struct

from devices_setup import DeviceFleet, format_vm
from harness import BIN_DIRECTORY, LIBC, SetupError, format_mac, run_isolated, wait_until
from guest_process import GuestProcess

PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2
SYS_GETSOCKOPT, SO_PEERPIDFD = 55, 77
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
RETURN_ENOPROTOOPT, RETURN_ALLOW = 0x0005005C, 0x7FFF0000


def disable_peer_pidfd():
    """Makes getsockopt(SO_PEERPIDFD) fail in this process and in those that it starts."""
    instructions = [(LOAD_WORD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 3, SYS_GETSOCKOPT),
                    (LOAD_WORD, 0, 0, 32), (JUMP_IF_EQUAL, 0, 1, SO_PEERPIDFD),
                    (RETURN, 0, 0, RETURN_ENOPROTOOPT), (RETURN, 0, 0, RETURN_ALLOW)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    if LIBC.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) != 0:
        raise SetupError(f"PR_SET_SECCOMP failed with errno {ctypes.get_errno()}")


def reuse_name(fleet, number, network):
    fleet.run_overlayctl_line(f"vm remove vm{number}")
    fleet.run_overlayctl_line(
        f"vm add vm{number} --network {network} --host h{number} "
        f"--mac {format_mac(10 + number)} --accept-mtu-reduction"
    )


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(number, number, "a", "vhost-user") for number in (1, 2)])
    fleet.get_host(1).start_daemon()
    disable_peer_pidfd()
    fleet.get_host("h2").start_command(
        [
            "nsenter", "--net=/run/netns/h2", "unshare", "--pid", "--kill-child", "--mount-proc",
            BIN_DIRECTORY / "overlayd", "--config", fleet.directory / "h2/overlayd.toml",
        ]
    )
    fleet.run_overlayctl_line("wait")
    guests = {number: GuestProcess(fleet.get_socket_path(number, number)) for number in (1, 2)}
    wait_until(guests[2].is_admitted, "vm2's guest is admitted")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    for number in guests:
        reuse_name(fleet, number, "a" if is_control else "b")
    fleet.get_host(1).start_daemon()
    fleet.run_overlayctl_line("wait")
    for number, guest in guests.items():
        results = [guest.is_admitted() for _ in range(2)]
        if results != [is_control] * 2:
            print(f"BUG: admissions of vm{number}'s previous guest: {results}")
            return 1
        if not is_control:
            wait_until(lambda: "refuses" in fleet.get_host(number).get_status().get("error", ""),
                       "status has the refusal")
        if not GuestProcess(fleet.get_socket_path(number, number)).is_admitted():
            print(f"BUG: vm{number}'s new guest is refused")
            return 1
    print("OK: each name admits only the guests of its network")
    return 0


run_isolated(run_test)
