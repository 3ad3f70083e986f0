"""Hosts on the loopback device, with large inventories, floods and streams that measure delays."""

import os
import threading
import time
from pathlib import Path

import harness
from harness import format_mac, make_mac
from harness.port_guest import build_numbered_frame

BROADCAST_MAC = b"\xff" * 6

harness.set_wait_defaults(timeout_s=30, interval_s=0.02)


def make_vm(number, host_number, network, port="tap", **keys):
    vm = {"name": f"v{number}", "network": network, "host": f"h{host_number}",
          "mac": format_mac(number), "port": port, **keys}
    return {**vm, "interface": f"tap{number}"} if port == "tap" else vm


def make_host(number):
    return {"name": f"h{number}", "address": f"127.0.{1 + number // 250}.{1 + number % 250}"}


def read_memory_mib(process, key="VmRSS"):
    for line in Path(f"/proc/{process.pid}/status").read_text().splitlines():
        if line.startswith(key + ":"):
            return int(line.split()[1]) / 1024


class StressUnderlay(harness.LoopbackUnderlay):
    def get_host_address(self, index):
        return make_host(index)["address"]


class StressHost(harness.DaemonHost):
    start_conditions = ("is_live",)
    start_timeout_s = 60

    def get_vm_socket_path(self, vm_number):
        return self.get_socket_path(f"v{vm_number}")


class StressFleet(harness.BaseFleet):
    host_type = StressHost
    is_in_memory = False
    controller_address = "127.0.0.1"
    serves_http = True

    def __init__(self, directory):
        super().__init__(directory)
        self.underlay = StressUnderlay(self)

    def start_control_plane(self, controller_count=1):
        self.set_controller_count(controller_count)
        self.create_credentials()
        self.start_etcd()
        for index in range(controller_count):
            self.start_controller(index, waits=False)
        self.run_overlayctl("export")

    def apply_inventory(self, host_count, networks, vms, *options):
        hosts = [make_host(number) for number in range(1, host_count + 1)]
        return self.apply_text(harness.format_inventory(hosts, networks, vms), *options)

    def create_host(self, number, settings=""):
        self.create_credentials("--host", f"h{number}")
        mtu_line = "" if "underlay_mtu" in settings else "underlay_mtu = 1600\n"
        return self.add_host(number, extra_keys=mtu_line + settings)

    def start_host(self, number, settings=""):
        host = self.create_host(number, settings)
        host.start_daemon()
        return host


class TapGuest(harness.PortGuest):
    def __init__(self, number):
        super().__init__(f"tap{number}", make_mac(number), buffer_size=256 << 20)


class VhostGuest(harness.VirtioDriver):
    def __init__(self, number, ring_size=256, buffer_size=2048):
        super().__init__(ring_size, buffer_size)
        self.mac = make_mac(number)

    def connect_backend(self, socket_path):
        return super().connect_backend(socket_path, timeout_s=30)

    def send_numbered_frame(self, destination_mac, number, frame_size=64):
        self.queue_frame(build_numbered_frame(destination_mac, self.mac, number, frame_size))
        self.flush_frames()


class FrameStream:
    """Sends numbered frames between two TAP guests throughout a `with` block."""

    def __init__(
        self, source, destination, frames_per_second=1000, frame_size=64, drain_timeout_s=3
    ):
        self.source = source
        self.destination = destination
        self.interval_s = 1 / frames_per_second
        self.frame_size = frame_size
        self.drain_timeout_s = drain_timeout_s
        self.sent_count = 0
        self.received = []
        self.is_sending = True
        self.thread = threading.Thread(target=self.send_frames, daemon=True)

    def send_frames(self):
        start_time = time.monotonic()
        while self.is_sending:
            self.source.send_frame(self.destination.mac, self.sent_count, self.frame_size)
            self.sent_count += 1
            self.received += self.destination.receive_frames()
            time.sleep(max(0, start_time + self.sent_count * self.interval_s - time.monotonic()))

    def __enter__(self):
        self.destination.receive_frames()
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_sending = False
        self.thread.join()
        deadline = time.monotonic() + self.drain_timeout_s
        while len(self.received) < self.sent_count and time.monotonic() < deadline:
            self.received += self.destination.receive_frames()
            time.sleep(0.01)

    def get_lost_count(self):
        return self.sent_count - len({sequence for sequence, _ in self.received})

    def get_max_delay_ms(self):
        return 1000 * max((delay for _, delay in self.received), default=0)

    def format_summary(self):
        delays = sorted(1000 * delay for _, delay in self.received) or [0]
        return (
            f"{self.get_lost_count()} of {self.sent_count} frames lost, median delay "
            f"{delays[len(delays) // 2]:.1f} ms, maximum {delays[-1]:.1f} ms"
        )


def start_broadcast_flood(guest, frames_per_second, frame_size, duration_s):
    """Returns the process ID of a child that sends from the VhostGuest `guest`."""
    if (pid := os.fork()) != 0:
        return pid
    frame = (BROADCAST_MAC + guest.mac + b"\x88\xb5").ljust(frame_size, b"\0")
    for _ in range(guest.ring_size):
        guest.queue_frame(frame)
    guest.positions[1] = 0
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < duration_s:
        due_count = max(0, int(elapsed_s * frames_per_second) - guest.positions[1])
        guest.flush_frames(min(due_count, guest.count_free_buffers()))
        time.sleep(0.001)
    os._exit(0)
