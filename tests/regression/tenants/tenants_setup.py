"""Hosts on one switch, whose guests move while one thread exchanges the frames of all streams."""

import collections
import contextlib
import queue
import struct
import threading
import time
from pathlib import Path

import harness
from harness import SetupError, format_mac, parse_mac, wait_until
from harness.port_guest import open_packet_socket, read_queued_frames

ETHER_TYPE_IPV4 = 0x0800
MAGIC = b"TNNT"
PAYLOAD_OFFSET = 42
POLL_INTERVAL_S = 0.005

harness.set_wait_defaults(timeout_s=20, interval_s=0.02)


def make_vm(name, host, number, network="blue", interface=None, **settings):
    port = {"port": "tap", "interface": interface} if interface else {}
    return {"name": name, "network": network, "host": host, "mac": format_mac(number), **port,
            **settings}


class TapGuest:
    def __init__(self, host_name, interface, mac):
        self.mac = mac
        self.socket = open_packet_socket(host_name, interface, ETHER_TYPE_IPV4,
                                         buffer_size=32 << 20)
        self.socket.setblocking(False)

    def try_send_frame(self, frame):
        """A frame that a deleted device refuses counts as sent, and therefore as lost."""
        with contextlib.suppress(OSError):
            self.socket.send(frame)
        return True

    def receive_frames(self):
        return read_queued_frames(self.socket)


class VhostGuest(harness.VirtioDriver):
    """Its own thread reconnects to the socket, as docs/qemu.md requires, and migrates."""

    def __init__(self, socket_path, mac):
        super().__init__(ring_size=4096)
        self.mac = mac
        self._is_stopped = False
        self._migrations = queue.SimpleQueue()
        self._has_connected = threading.Event()
        threading.Thread(target=self._serve_connection, args=(socket_path,), daemon=True).start()
        self._wait_for_connection(socket_path, 10)

    def try_send_frame(self, frame):
        return not self._is_stopped and super().try_send_frame(frame)

    def migrate_to(self, socket_path, downtime_s=0.05):
        self._is_stopped = True
        has_arrived = threading.Event()
        self._migrations.put((socket_path, downtime_s, has_arrived))
        self._wait_for_connection(socket_path, 20, has_arrived)

    def _wait_for_connection(self, socket_path, timeout_s, event=None):
        if not (event or self._has_connected).wait(timeout_s):
            raise SetupError(f"no vhost-user connection to {socket_path} within {timeout_s} s")

    def _serve_connection(self, socket_path):
        while True:
            if not self.is_connected() and self.try_connect_backend(socket_path):
                self._has_connected.set()
            with contextlib.suppress(queue.Empty):
                socket_path, downtime_s, has_arrived = self._migrations.get(timeout=POLL_INTERVAL_S)
                positions = self.stop_rings()
                time.sleep(downtime_s)
                while not self.try_connect_backend(socket_path, positions):
                    time.sleep(POLL_INTERVAL_S)
                    positions = None
                self._is_stopped = False
                has_arrived.set()


class Stream:
    """One UDP flow. `received[guest]` lists the sequence numbers in the order of arrival."""

    def __init__(self, identifier, source, destination_mac, source_mac, rate_fps, frame_size):
        self.identifier, self.source, self.rate_fps = identifier, source, rate_fps
        self.frame_size = frame_size
        self.sent_count = 0
        self.is_running = True
        self.next_send_time = time.monotonic()
        self.received = collections.defaultdict(list)
        self.max_delay_s = 0.0
        self.header = (
            parse_mac(destination_mac) + parse_mac(source_mac)
            + struct.pack("!HBBHHHBBH4B4B", ETHER_TYPE_IPV4, 0x45, 0, frame_size - 14, 0, 0x4000,
                          64, 17, 0, 192, 168, 0, 1, 192, 168, 0, 2)
            + struct.pack("!HHHH", 10000 + identifier, 9, frame_size - 34, 0) + MAGIC)

    def send_due_frames(self, now):
        self.next_send_time = max(self.next_send_time, now - 0.02)
        while self.is_running and self.next_send_time <= now:
            self.next_send_time += 1 / self.rate_fps
            frame = self.header + struct.pack("!IId", self.identifier, self.sent_count, now)
            self.sent_count += self.source.try_send_frame(frame.ljust(self.frame_size, b"\0"))

    def count_faults(self, guest):
        return harness.count_faults(self.sent_count, list(self.received[guest]))


class TenantHost(harness.DaemonHost):
    requires_status = True


class TenantFleet(harness.BaseFleet):
    """Starts the hosts h1 to hN without networks. `host_settings` has lines of overlayd.toml."""

    host_type = TenantHost
    is_in_memory = False
    script_timeout_s = 110
    controller_timeout_s = 20

    def __init__(self, directory, host_count=3, host_settings=""):
        super().__init__(directory)
        self.guests, self.streams = [], []
        self.underlay = harness.SwitchedUnderlay(self, 1700)
        indexes = range(1, host_count + 1)
        self.create_credentials(*(f"--host=h{index}" for index in indexes))
        # Only the hosts' files are on the disk.
        Path("/run/etcd").mkdir(0o700)
        (directory / "etcd").symlink_to("/run/etcd")
        self.start_etcd()
        self.start_controller(waits=False)
        for index in indexes:
            self.add_host(index, extra_keys=host_settings)
        self.wait_for_controller()
        self.apply_inventory([], [])
        for host in self.hosts:
            host.start_daemon(waits=False)
        self.run_overlayctl("wait")
        threading.Thread(target=self.exchange_frames, daemon=True).start()

    def run_overlayctl(self, *arguments, timeout_s=20, check=True):
        """`timeout_s` is overlayctl's --timeout, unless `arguments` have one."""
        timeout = [] if "--timeout" in arguments else ["--timeout", timeout_s]
        return super().run_overlayctl(*timeout, *arguments, check=check)

    def log_overlayctl(self, *arguments, timeout_s=20):
        result = self.run_overlayctl(*arguments, timeout_s=timeout_s, check=False)
        print(f"$ overlayctl {' '.join(map(str, arguments))} (exit {result.returncode})\n"
              f"{result.output.rstrip()}", flush=True)
        return result

    def write_inventory(self, networks, vms):
        hosts = [{"name": host.name, "address": host.address} for host in self.hosts]
        self.inventory_path.write_text(harness.format_inventory(hosts, networks, vms))
        return self.inventory_path

    def apply_inventory(self, networks, vms, *arguments):
        return self.run_overlayctl("apply", self.write_inventory(networks, vms), *arguments)

    def disconnect_from_controller(self, host_name):
        """Returns once the controller lists the host as absent. Its tunnels keep working."""
        self.get_host(host_name).run_shell(f"ip route add blackhole {self.controller_address}/32")
        wait_until(lambda: f"{host_name} (absent)" in self.run_overlayctl(
            "wait", timeout_s=0.5, check=False).output, f"{host_name} is absent")

    def move_guest(self, guest, vm_name, host_name):
        """The first two steps of a live migration in docs/qemu.md."""
        self.run_overlayctl("vm", "move", vm_name, host_name, "--wait")
        guest.migrate_to(self.get_host(host_name).get_socket_path(vm_name))

    def attach_guest(self, vm):
        guest = (TapGuest(vm["host"], vm["interface"], vm["mac"]) if vm.get("port") == "tap"
                 else VhostGuest(self.get_host(vm["host"]).get_socket_path(vm["name"]), vm["mac"]))
        self.guests.append(guest)
        return guest

    def start_stream(self, source, destination_mac, source_mac=None, rate_fps=200, frame_size=80):
        stream = Stream(len(self.streams), source, destination_mac, source_mac or source.mac,
                        rate_fps, frame_size)
        self.streams.append(stream)
        return stream

    def stop_streams(self, *streams, drain_time_s=0.5):
        for stream in streams or self.streams:
            stream.is_running = False
        time.sleep(drain_time_s)

    def exchange_frames(self):
        while True:
            now = time.monotonic()
            for stream in self.streams:
                if stream.is_running:
                    stream.send_due_frames(now)
            for guest in list(self.guests):
                for frame in guest.receive_frames():
                    if frame[PAYLOAD_OFFSET:PAYLOAD_OFFSET + 4] == MAGIC:
                        identifier, number, send_time = struct.unpack_from("!IId", frame,
                                                                           PAYLOAD_OFFSET + 4)
                        stream = self.streams[identifier]
                        stream.received[guest].append(number)
                        stream.max_delay_s = max(stream.max_delay_s, now - send_time)
            time.sleep(0.0005)
