"""Measures overlayd and overlay-adopt on a host with NETWORK_COUNT networks.

    sudo NETWORK_COUNT=1000 tests/harness/run -s tests/adopt/measure_many_networks.py

Each network has four devices, whose removal holds the machine's RTNL lock for minutes. With
PROFILE_DIRECTORY, `perf record` writes a profile of overlayd for each step.
"""

import contextlib
import json
import os
import resource
import signal
import statistics
import subprocess
import time

from many_networks import FIRST_VNI, ManyNetworks

IDLE_DURATION_S = 10
CHANGE_COUNT = 10
COMMAND_TIMEOUT_S = 900


def read_cpu_ms(pid):
    """Of all threads."""
    return 1000 * time.clock_gettime((~pid << 3) | 2)


@contextlib.contextmanager
def measure_step(host, label, repeat_count=1):
    """Prints the wall time and overlayd's CPU time for one repeat, and what the caller adds."""
    profiler = None
    if directory := os.environ.get("PROFILE_DIRECTORY"):
        profiler = subprocess.Popen(["perf", "record", "-qg", "-p", str(host.daemon.pid), "-o",
                                     f"{directory}/{label}.data"])
    values, start_time, start_cpu_ms = {}, time.monotonic(), read_cpu_ms(host.daemon.pid)
    yield values
    wall_ms = 1000 * (time.monotonic() - start_time)
    cpu_ms = read_cpu_ms(host.daemon.pid) - start_cpu_ms
    values.update(wall_ms=wall_ms / repeat_count, cpu_ms=cpu_ms / repeat_count,
                  cpu_percent=100 * cpu_ms / wall_ms)
    print(json.dumps({"step": label, **{key: round(value, 2) for key, value in values.items()}}),
          flush=True)
    if profiler is not None:
        profiler.send_signal(signal.SIGINT)
        profiler.wait()


def wait_until_idle(host):
    """Waits for the background work after a take-over, for at most 60 s."""
    for _ in range(30):
        cpu_ms = read_cpu_ms(host.daemon.pid)
        time.sleep(2)
        if read_cpu_ms(host.daemon.pid) - cpu_ms < 40:
            return


def measure_new_ports(networks):
    numbers = range(200_000, 200_000 + CHANGE_COUNT)
    for index, number in enumerate(numbers):
        networks.add_vm(number, FIRST_VNI + index, networks.host)
    latencies_ms = []
    with measure_step(networks.host, "new-port", CHANGE_COUNT) as values:
        for index, number in enumerate(numbers):
            networks.run_ip_batch([networks.create_port(number, FIRST_VNI + index)])
            start_time = time.monotonic()
            networks.wait_for_frame(number, FIRST_VNI + index)
            latencies_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(0.1)
        values.update(median_latency_ms=statistics.median(latencies_ms),
                      max_latency_ms=max(latencies_ms))


def test_many_networks(fleet):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    networks = ManyNetworks(fleet, int(os.environ.get("NETWORK_COUNT", 100)))
    host = networks.host
    try:
        host.start_daemon()
        with measure_step(host, "take-over"):
            host.take_over(timeout_s=COMMAND_TIMEOUT_S)
        with measure_step(host, "settle"):
            wait_until_idle(host)
        with measure_step(host, "idle"):
            time.sleep(IDLE_DURATION_S)
        with measure_step(host, "remote-vm-add", CHANGE_COUNT):
            for number in range(300_000, 300_000 + CHANGE_COUNT):
                networks.add_vm(number, FIRST_VNI, networks.peer)
                time.sleep(0.05)
        measure_new_ports(networks)
        with measure_step(host, "status"):
            host.get_status()
        with measure_step(host, "hand-back"):
            host.hand_back(timeout_s=COMMAND_TIMEOUT_S)
    finally:
        networks.delete_devices()
