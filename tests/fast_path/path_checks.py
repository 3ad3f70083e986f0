"""Checks on the paths that an adopted host selects, and that its frames take."""

import itertools
import os
import subprocess
from collections import Counter

from harness import LinuxGuest, poll_until, wait_until
from harness.namespace import BIN_DIRECTORY

MIN_FAST_SHARE = 0.99
SAMPLE_FRAME_COUNT = 500
FAST_PATHS = ("bridged", "bypass")
KERNEL_COUNTERS = {"sent": "kernel_sent", "received": "kernel_delivered"}


def adopt_host(host, *arguments, **options):
    has_tcx = tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 6)
    host.take_over(*arguments, *([] if has_tcx else ["--clsact"]), **options)


def serialize_links(*guests):
    """Makes each veth pair between the guests FIFO, like a wire or a TAP device. By default it has
    a queue for each sending CPU, and overlayd sends from another CPU than the guest."""
    cpus = itertools.cycle(sorted(os.sched_getaffinity(0)))
    for guest in guests:
        host = guest.host
        for namespace, device in ((guest, "nic*"), (host, guest.port), (host, "eth0"),
                                  (host.fleet.underlay, f"{host.name}-eth0")):
            namespace.set_receive_cpu(device, next(cpus))


def create_adopted_pair(fleet, **options):
    """Returns two guests with tags, each on an adopted host of its own."""
    guests = [LinuxGuest(host) for host in fleet.create_hosts(2, **options)]
    fleet.apply_inventory(keys_by_vm={guest: "tags = [7, 9]" for guest in guests})
    for guest in guests:
        adopt_host(guest.host)
    return guests


def set_stage(fleet, stage):
    names = ",".join(host.name for host in fleet.hosts if host.daemon is not None)
    fleet.run_overlayctl("--timeout", 100, "stage", stage, "--hosts", names, "--wait")


def get_port(guest):
    [port] = (port for port in guest.host.get_status()["ports"] if port["vm"] == guest.name)
    return port


def wait_for_port_path(guest, path, reason=""):
    def is_selected():
        port = get_port(guest)
        return port.get("path") == path and reason in port["path_reason"]

    assert poll_until(is_selected, 10), get_port(guest)


def start_capture(guest, path):
    command = [BIN_DIRECTORY / "overlayd", "--config", guest.host.config_path, "capture",
               guest.name]
    with path.open("wb") as output:
        process = subprocess.Popen(command, stdout=output)
    wait_for_port_path(guest, "slow", "capture")
    return process


def sample_counters(host, directions):
    """Returns the increase of the counters over SAMPLE_FRAME_COUNT frames in each direction."""
    start = Counter(host.get_status()["counters"])
    increase = Counter()

    def has_enough_frames():
        increase.clear()
        increase.update(Counter(host.get_status()["counters"]) - start)
        return all(increase[f"{direction}_vxlan"] + increase[f"{direction}_geneve"]
                   >= SAMPLE_FRAME_COUNT for direction in directions)

    wait_until(has_enough_frames, f"{host.name} forwards {SAMPLE_FRAME_COUNT} frames", 60)
    return increase


def assert_fast_path(host, format_name, paths=FAST_PATHS, directions=("sent", "received")):
    """The first sample lets the last change settle."""
    sample_counters(host, directions)
    counts = sample_counters(host, directions)
    for direction in directions:
        total = counts[f"{direction}_vxlan"] + counts[f"{direction}_geneve"]
        description = f"{host.name} {direction}: {dict(counts)}, {host.get_status()['fast_path']}"
        assert counts[f"{direction}_{format_name}"] == total, description
        assert counts[KERNEL_COUNTERS[direction]] >= MIN_FAST_SHARE * total, description
        used_paths = {path for path in FAST_PATHS if counts[f"{direction}_{path}"] > 0}
        assert used_paths and used_paths <= set(paths), description


def wait_for_bypass(host, format_name):
    """Waits for a sample whose frames have all taken the bypass. It gives way to the bridged path
    for as long as a busy machine delays overlayd's control thread."""
    def has_only_bypass():
        counts = sample_counters(host, ("sent", "received"))
        return all(counts[f"{direction}_bypass"] > 0 and counts[f"{direction}_bridged"] == 0
                   for direction in ("sent", "received"))

    assert_fast_path(host, format_name)
    wait_until(has_only_bypass, f"all frames of {host.name} take the bypass", 10)


def assert_clean(*streams):
    for stream in streams:
        stream.wait_for_progress()
    reports = {stream.name + type(stream).__name__: stream.finish_stream() for stream in streams}
    assert all(report.is_clean for report in reports.values()), reports
