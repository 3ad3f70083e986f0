#!/usr/bin/env python3
"""IS6: a reused VM name must not lead a guest outside overlayd's PID namespace to another network.

overlayd has its own PID namespace, as in a container. vm1 (network a) is removed while its guest
runs, and a VM of network b gets the name. The guest reconnects. --control shares the namespace.
"""

import struct
import time

from device_fleet import (BIN_DIRECTORY, Fleet, format_vm, get_vm_mac, run_in_private_namespaces)
from virtio_driver import VirtioDriver

GET_FEATURES = struct.pack("III", 1, 1, 0)
FRAME_COUNT = 20


def connect_guest(socket_path):
    """Returns None if overlayd refuses the connection."""
    try:
        driver = VirtioDriver(socket_path)
        driver.connection.send(GET_FEATURES)
        return driver if driver.connection.recv(20) else None
    except OSError:
        return None


def run_test(is_control):
    fleet = Fleet(2, [format_vm(1, 1, "a", "vhost-user"), format_vm(4, 2, "b", "vhost-user")])
    unshare = [] if is_control else ["unshare", "--pid", "--kill-child", "--mount-proc"]
    fleet.start_service("h1", ["nsenter", "--net=/run/netns/h1", *unshare,
                               BIN_DIRECTORY / "overlayd", "--config",
                               fleet.directory / "h1/overlayd.toml"])
    fleet.start_host(2)
    fleet.run_overlayctl("wait")
    socket_path = fleet.get_socket_path(1, 1)
    first_connection = VirtioDriver(socket_path)
    first_connection.connection.send(GET_FEATURES)
    first_connection.connection.recv(20)
    fleet.run_overlayctl("vm remove vm1")
    fleet.run_overlayctl(f"vm add vm1 --network b --host h1 --mac {get_vm_mac(3)} "
                         "--accept-mtu-reduction")
    fleet.run_overlayctl("wait")
    guest = connect_guest(socket_path)
    if guest is None:
        print("OK: the guest of network a is refused")
        return 0
    sender = VirtioDriver(fleet.get_socket_path(4, 2))
    frame = bytes.fromhex((get_vm_mac(3) + get_vm_mac(4)).replace(":", "") + "88b6")
    for _ in range(FRAME_COUNT):
        sender.send_frame(frame.ljust(80, b"x"))
    time.sleep(2)
    leaked_count = sum(item.startswith(frame) for item in guest.receive_frames())
    print(f"BUG: network a's guest was admitted, and got {leaked_count} of {FRAME_COUNT} frames "
          "of network b")
    return 1


run_in_private_namespaces(run_test)
