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

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import SetupError, format_mac, run_isolated

FRAME_COUNT = 20


def reconnect_guest(socket_path, drivers, is_finished):
    while not is_finished.wait(0.01):
        try:
            driver = connect_driver(socket_path)
            driver.connection.send(struct.pack("III", 1, 1, 0))
            if driver.connection.recv(20):
                drivers.append(driver)
                return
        except OSError:
            pass


def run_test(is_control):
    fleet = DeviceFleet(
        2,
        [
            format_vm(1, 1, "a", "vhost-user"), format_vm(4, 2, "b", "vhost-user"),
            *(format_vm(number, 1, "b") for number in range(10, 50)),
        ],
    )
    fleet.start_hosts()
    socket_path = fleet.get_socket_path(1, 1)
    first_connection = connect_driver(socket_path)
    path = fleet.inventory_path
    path.write_text(path.read_text().replace('"vm1"', '"web"'))
    fleet.run_overlayctl_line(f"apply {path} --wait --accept-mtu-reduction")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    if first_connection.connection.recv(1):
        raise SetupError("the guest's first connection is still open")
    fleet.run_overlayctl_line("vm remove web")
    fleet.run_overlayctl_line(
        f"vm add {'other' if is_control else 'web'} --network b --host h1 "
        f"--mac {format_mac(3)} --accept-mtu-reduction"
    )
    drivers, is_finished = [], threading.Event()
    threading.Thread(target=reconnect_guest, args=(socket_path, drivers, is_finished),
                     daemon=True).start()
    fleet.get_host(1).start_daemon()
    time.sleep(3)
    is_finished.set()
    sender = connect_driver(fleet.get_socket_path(4, 2))
    frame = bytes.fromhex((format_mac(3) + format_mac(4)).replace(":", "") + "88b6")
    for _ in range(FRAME_COUNT):
        sender.send_frame(frame.ljust(80, b"x"))
    time.sleep(2)
    leaked_count = sum(item.startswith(frame) for driver in drivers
                       for item in driver.receive_frames())
    print(f"{'BUG' if leaked_count else 'OK'}: network a's guest got {leaked_count} of "
          f"{FRAME_COUNT} frames of network b; "
          f"status error {fleet.get_host(1).get_status().get('error')!r}")
    return int(leaked_count != 0)


run_isolated(run_test)
