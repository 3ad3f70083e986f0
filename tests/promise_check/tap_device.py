"""A guest's TAP device on a Linux bridge, which is created and migrated as libvirt and QEMU do."""

import concurrent.futures
import ctypes
import fcntl
import os
import struct
import subprocess
import threading

from plan import UNDERLAY_MTU, get_port_name

TUNSETIFF = 0x400454CA
IFF_TAP, IFF_NO_PI, IFF_VNET_HDR = 0x2, 0x1000, 0x4000
CLONE_NEWNET = 0x40000000
NET_HEADER = bytes(10)
MAX_READ_SIZE = 4096
# As many frames as the receive ring of a vhost-user guest takes.
QUEUE_LENGTH = 4096


def call_in_namespace(host, function):
    """Returns the result of `function` from a thread in the network namespace of `host`."""
    def enter_and_call():
        with open(f"/run/netns/h{host}") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), f"setns to h{host} failed")
        return function()

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return executor.submit(enter_and_call).result()


class TapDevice:
    """It sends and receives as VirtioDevice does. In a migration it has a second port."""

    def __init__(self, vm):
        self._vm = vm
        self._descriptor, self._hypervisor = self._create_port(vm.host, 0)
        self._other_port = None
        self.is_stopped = False
        self.has_connected = threading.Event()
        self.has_connected.set()

    def _create_port(self, host, port_number):
        """Returns the descriptor, and a process of the host that holds it as QEMU would."""
        name = get_port_name(self._vm, port_number)
        descriptor = call_in_namespace(
            host, lambda: os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        fcntl.ioctl(descriptor, TUNSETIFF,
                    struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI | IFF_VNET_HDR))
        hypervisor = call_in_namespace(
            host, lambda: subprocess.Popen(["sleep", "infinity"], pass_fds=[descriptor]))
        subprocess.run(["ip", "-netns", f"h{host}", "-batch", "-"], check=True, text=True, input=(
            f"link set {name} address fe:{self._vm.mac[1:].hex(':')} mtu {UNDERLAY_MTU} "
            f"txqueuelen {QUEUE_LENGTH} addrgenmode none\n"
            f"link set {name} master br-{self._vm.network}\nlink set {name} up\n"))
        return descriptor, hypervisor

    def count_free_buffers(self):
        return QUEUE_LENGTH

    def queue_frame(self, frame):
        os.write(self._descriptor, NET_HEADER + frame)

    def flush(self):
        """`queue_frame` has already sent the frames."""

    def receive_frames(self):
        frames = []
        try:
            while True:
                frames.append(os.read(self._descriptor, MAX_READ_SIZE)[len(NET_HEADER):])
        except BlockingIOError:
            return frames

    def create_other_port(self, host, port_number):
        self._other_port = self._create_port(host, port_number)

    def close_other_port(self):
        descriptor, hypervisor = self._other_port
        os.close(descriptor)
        hypervisor.kill()
        hypervisor.wait()

    def migrate(self, downtime_s, on_arrival):
        """Stops the guest, and continues it on the other port."""
        def continue_guest():
            (self._descriptor, self._hypervisor), self._other_port = self._other_port, (
                self._descriptor, self._hypervisor)
            on_arrival()
            self.is_stopped = False

        self.is_stopped = True
        threading.Timer(downtime_s, continue_guest).start()
