#!/usr/bin/env python3
"""The link that follows a renamed vhost-user VM must not lead its guest into another network.

vm1 (network a) is renamed to `web` while its guest runs. While overlayd is down, `web` is removed
and added again in network b. The guest reconnects to vm1.sock every 10 ms. The host has 40 further
TAP ports. --control names network b's VM `other`.
"""

import signal
import struct
import threading
import time

from device_fleet import (Fleet, SetupError, format_vm, get_vm_mac, run_in_private_namespaces)
from virtio_driver import VirtioDriver

FRAME_COUNT = 20


def reconnect_guest(socket_path, drivers, is_finished):
    while not is_finished.wait(0.01):
        try:
            driver = VirtioDriver(socket_path)
            driver.connection.send(struct.pack("III", 1, 1, 0))
            if driver.connection.recv(20):
                drivers.append(driver)
                return
        except OSError:
            pass


def run_test(is_control):
    fleet = Fleet(2, [format_vm(1, 1, "a", "vhost-user"), format_vm(4, 2, "b", "vhost-user"),
                      *(format_vm(number, 1, "b") for number in range(10, 50))])
    fleet.start_hosts()
    socket_path = fleet.get_socket_path(1, 1)
    first_connection = VirtioDriver(socket_path)
    path = fleet.directory / "inventory.toml"
    path.write_text(path.read_text().replace('"vm1"', '"web"'))
    fleet.run_overlayctl(f"apply {path} --wait --accept-mtu-reduction")
    fleet.stop_host(1, signal.SIGTERM)
    if first_connection.connection.recv(1):
        raise SetupError("the guest's first connection is still open")
    fleet.run_overlayctl("vm remove web")
    fleet.run_overlayctl(f"vm add {'other' if is_control else 'web'} --network b --host h1 "
                         f"--mac {get_vm_mac(3)} --accept-mtu-reduction")
    drivers, is_finished = [], threading.Event()
    threading.Thread(target=reconnect_guest, args=(socket_path, drivers, is_finished),
                     daemon=True).start()
    fleet.start_host(1)
    time.sleep(3)
    is_finished.set()
    sender = VirtioDriver(fleet.get_socket_path(4, 2))
    frame = bytes.fromhex((get_vm_mac(3) + get_vm_mac(4)).replace(":", "") + "88b6")
    for _ in range(FRAME_COUNT):
        sender.send_frame(frame.ljust(80, b"x"))
    time.sleep(2)
    leaked_count = sum(item.startswith(frame) for driver in drivers
                       for item in driver.receive_frames())
    print(f"{'BUG' if leaked_count else 'OK'}: network a's guest got {leaked_count} of "
          f"{FRAME_COUNT} frames of network b; status error {fleet.get_status(1).get('error')!r}")
    return int(leaked_count != 0)


run_in_private_namespaces(run_test)
