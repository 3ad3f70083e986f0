"""The processes that hold the TAP descriptors of the guests that come, go or move on Linux bridges.

overlayd reads a moved guest's unread frames through its hypervisor's descriptor, which it looks for
in its own network namespace. A generator serves many hosts, so it is in no host's namespace. It
would also stop all of them while it waits for the RTNL lock to open or close a TAP device.
"""

import asyncio
import fcntl
import os
import struct

from . import sandbox
from .processes import Process, Supervisor

TUNSETIFF = 0x400454CA
IFF_TAP_NO_PI = 0x1002


def _create_tap(host_name: str, interface: str) -> int:
    with sandbox.enter_namespace(host_name):
        descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", interface.encode(), IFF_TAP_NO_PI))
    return descriptor


class Hypervisors:
    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._processes: dict[tuple[str, str], Process] = {}

    async def start_process(self, vm_name: str, host_name: str, interface: str) -> None:
        """Creates the TAP device `interface`. As with libvirt, it lasts while it is open."""
        descriptor = await asyncio.to_thread(_create_tap, host_name, interface)
        self._processes[vm_name, host_name] = self._supervisor.start_descriptor_holder(
            "hypervisors", host_name, descriptor)
        os.close(descriptor)

    def find_process(self, vm_name: str, host_name: str) -> Process | None:
        return self._processes.get((vm_name, host_name))

    def list_process_ids(self) -> set[int]:
        return {process.pid for process in self._processes.values()}

    async def stop_process(self, vm_name: str, host_name: str) -> None:
        if process := self._processes.pop((vm_name, host_name), None):
            await process.stop()
