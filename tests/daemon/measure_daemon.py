"""Prints the per-process figures in docs/overlayd.md. It is not part of the test suite.

OVERLAY_BIN_DIRECTORY=build/bin /usr/bin/python3 -m pytest -qs tests/daemon/measure_daemon.py
"""
import ctypes
import re
import signal
import statistics
import time
from pathlib import Path

from harness import wait_until
from scripted_fleet import VNI
from windowed_stream import FrameStream

HOST_COUNT = 1000
PORT_COUNT = 35
IDLE_SECONDS = 20
UPDATE_COUNT = 200
HELD_FRAME_COUNT = 1000


def add_large_tables(fleet, host):
    """One network spans every host. Each other port of `host` shares a network with one peer."""
    tables = fleet.controller.tables
    for index in range(HOST_COUNT):
        address = 0x7F020000 + index
        tables.hosts.add(name=f"peer-{index}", address=address, rack=f"rack-{index // 40}")
        tables.vms.add(name=f"spanning-{index}", vni=VNI, mac=0x020000010000 + index,
                       host_address=address, tags=[1, 2, 3])
    for index in range(PORT_COUNT - 1):
        tables.networks.add(name=f"network-{index}", vni=100 + index)
        for mac, address in (1, host.address_value), (2, 0x7F020000 + index):
            tables.vms.add(name=f"small-{index}-{mac}", vni=100 + index, mac=0x020000000000 + mac,
                           host_address=address)


def read_cpu_seconds(pid):
    clock_id = ctypes.c_int()
    assert ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id)) == 0
    return time.clock_gettime(clock_id.value)


def print_memory(label, pid):
    rollup = dict(re.findall(r"(\w+): +(\d+) kB", Path(f"/proc/{pid}/smaps_rollup").read_text()))
    threads = [path.read_text().strip() for path in Path(f"/proc/{pid}/task").glob("*/comm")]
    print(f"{label}: {rollup['Anonymous']} kB anonymous, {rollup['Rss']} kB resident, "
          f"{len(threads)} threads {threads}")


def print_range(label, values):
    print(f"{label}: minimum {min(values):.2f}, median {statistics.median(values):.2f}, "
          f"maximum {max(values):.2f}")


def start_large_host(fleet):
    first, second = fleet.add_host(), fleet.add_host()
    add_large_tables(fleet, first)
    fleet.controller.assign_stage("switched")
    first.start_daemon()
    second.start_daemon()
    fleet.wait_until_confirmed()
    return first, second


def contact_every_peer(host):
    host.open_guest().send_frame(b"\xff" * 6, 0)


def measure_pause(host):
    host.hand_over()
    return int(re.findall(r"paused for (\d+)", host.process.read_log())[0]) / 1e3


def test_footprint(fleet):
    host, _ = start_large_host(fleet)
    pid = host.process.handle.pid
    print_memory("\nafter the start", pid)
    contact_every_peer(host)
    time.sleep(20)
    print_memory("after a broadcast to every peer", pid)
    cpu_seconds = read_cpu_seconds(pid)
    time.sleep(IDLE_SECONDS)
    print(f"idle CPU: {100 * (read_cpu_seconds(pid) - cpu_seconds) / IDLE_SECONDS:.3f}% of a core")


def test_start_time(fleet):
    host, _ = start_large_host(fleet)
    for label in "with a controller", "without a controller":
        durations, cpu_times = [], []
        for _ in range(10):
            host.process.kill()
            start_time = time.monotonic()
            host.start_daemon()
            durations.append(1e3 * (time.monotonic() - start_time))
            cpu_times.append(1e3 * read_cpu_seconds(host.process.handle.pid))
        print_range(f"\nms until ready, {label}", durations)
        print_range("ms of CPU", cpu_times)
        fleet.controller.stop_replicas()


def test_handover_pause(fleet):
    first, second = start_large_host(fleet)
    for label in "1 peer contacted", f"{HOST_COUNT} peers contacted":
        pauses = []
        with FrameStream(second.open_guest(), first.open_guest()) as stream:
            for _ in range(20):
                stream.wait_for_progress()
                pauses.append(measure_pause(first))
        print_range(f"\nms paused, {label}", pauses)
        contact_every_peer(first)


def test_handover_pause_with_held_frames(fleet):
    """Frames for a paused peer wait in the process, and so are part of its state."""
    first, second = start_large_host(fleet)
    source, destination = first.open_guest(), second.open_guest()
    second.process.pause()
    for number in range(HELD_FRAME_COUNT):
        source.send_frame(destination.mac, number, frame_size=1400)
        time.sleep(0.0001)
    print_range(f"\nms paused, {HELD_FRAME_COUNT} frames of 1,400 bytes held",
                [measure_pause(first) for _ in range(8)])
    second.process.handle.send_signal(signal.SIGCONT)


def test_update_cost(fleet):
    host, _ = start_large_host(fleet)
    pid = host.process.handle.pid
    session = fleet.controller.sessions[host.name]

    def change_stage(index):
        fleet.controller.assign_stage(["expanded", "switched"][index % 2])
        wait_until(lambda: fleet.controller.is_confirmed(host.name))

    def add_vm(index):
        vm = {"name": f"new-{index}", "vni": VNI, "mac": 0x020000020000 + index,
              "host_address": 0x7F020000}
        session.send_message(tables={"revision": 2 + index, "vms": [vm]})
        wait_until(lambda: session.status.saved_revision == 2 + index)

    for update in change_stage, add_vm:
        cpu_seconds = read_cpu_seconds(pid)
        for index in range(UPDATE_COUNT):
            update(index)
        cpu_ms = 1e3 * (read_cpu_seconds(pid) - cpu_seconds) / UPDATE_COUNT
        print(f"\nms of CPU for {update.__name__}: {cpu_ms:.2f}")
