#!/usr/bin/env python3
"""IS6: a reused VM name must not lead a guest outside overlayd's PID namespace to another network.

overlayd has its own PID namespace, as in a container. vm1 (network a) is removed while its guest
runs, and a VM of network b gets the name. The guest reconnects, and must be refused until
it has ended, while a new process is admitted. --control shares the namespace.
"""

import multiprocessing
import struct

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import BIN_DIRECTORY, SetupError, format_mac, run_isolated, wait_until

GET_FEATURES = struct.pack("III", 1, 1, 0)


def connect_guest(socket_path):
    """Returns None if overlayd refuses the connection."""
    try:
        driver = connect_driver(socket_path)
        driver.connection.send(GET_FEATURES)
        return driver if driver.connection.recv(20) else None
    except OSError:
        return None


def serve_connection_requests(socket_path, pipe):
    while pipe.recv():
        pipe.send(connect_guest(socket_path) is not None)


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1, "a", "vhost-user"), format_vm(4, 2, "b", "vhost-user")])
    unshare = [] if is_control else ["unshare", "--pid", "--kill-child", "--mount-proc"]
    fleet.get_host("h1").start_command(
        [
            "nsenter", "--net=/run/netns/h1", *unshare, BIN_DIRECTORY / "overlayd", "--config",
            fleet.directory / "h1/overlayd.toml",
        ]
    )
    fleet.get_host(2).start_daemon()
    fleet.run_overlayctl_line("wait")
    socket_path = fleet.get_socket_path(1, 1)
    pipe, guest_pipe = multiprocessing.Pipe()
    guest = multiprocessing.Process(target=serve_connection_requests,
                                    args=(socket_path, guest_pipe), daemon=True)
    guest.start()

    def is_guest_admitted():
        pipe.send(True)
        return pipe.recv()

    wait_until(is_guest_admitted, "vm1's guest is admitted")
    fleet.run_overlayctl_line("vm remove vm1")
    fleet.run_overlayctl_line(
        f"vm add vm1 --network b --host h1 --mac {format_mac(3)} " "--accept-mtu-reduction"
    )
    fleet.run_overlayctl_line("wait")
    if is_guest_admitted():
        print("BUG: network a's guest was admitted to the port of network b")
        return 1
    wait_until(
        lambda: "refuses" in fleet.get_host(1).get_status().get("error", ""),
        "status has the refusal",
    )
    if connect_guest(socket_path) is None:
        raise SetupError("a new process is refused too")
    pipe.send(False)
    guest.join()
    wait_until(
        lambda: not fleet.get_host(1).get_status().get("error"), "the refusal ends with the guest"
    )
    print("OK: only the guest of network a is refused")
    return 0


run_isolated(run_test)
