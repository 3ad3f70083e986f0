"""vm1 on h1 sends datagrams to vm2 on h2, whose receive buffers cannot be merged."""

import contextlib
import socket
import time

from devices_setup import DeviceFleet, connect_driver, format_vm
from harness import SetupError, format_mac, open_socket, run_shell
from harness.vhost_user import NET_HEADER_SIZE

IP_MTU_DISCOVER, IP_PMTUDISC_DONT, IP_PMTUDISC_DO = 10, 0, 2
BUFFER_MTU = 1504
DESTINATION = ("10.0.0.2", 9000)


class SmallBufferFleet:
    def __init__(self, mtu_discovery):
        fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2, port="vhost-user")], mtu=9100)
        fleet.start_hosts()
        fleet.attach_guest(1, 1, mtu=9000)
        run_shell(f"ip neighbor add 10.0.0.2 lladdr {format_mac(2)} dev eth0", "vm1")
        self._driver = connect_driver(
            fleet.get_socket_path(2, 2), NET_HEADER_SIZE + 14 + BUFFER_MTU
        )
        self.sender = open_socket("vm1", socket.AF_INET, socket.SOCK_DGRAM)
        self.sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, mtu_discovery)
        self.sender.connect(DESTINATION)
        if not self.is_delivered(100):
            raise SetupError("vm1 does not reach vm2")

    def is_delivered(self, payload_size, timeout_s=5):
        with contextlib.suppress(OSError):
            self.sender.send(b"x" * payload_size)
        deadline = time.monotonic() + timeout_s
        received_size = 0
        while received_size < payload_size and time.monotonic() < deadline:
            time.sleep(0.02)
            received_size += sum(frame[34:].count(b"x") for frame in self._driver.receive_frames())
        return received_size >= payload_size
