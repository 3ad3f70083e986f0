#!/usr/bin/env python3
"""One unauthenticated connection makes overlayd or a controller allocate without a limit.

A client sends 256 MiB without a line feed to overlayd's metrics_address and to the controller's
--http-listen port, with no token. With --control it sends ordinary requests instead.
"""
import socket
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import StressFleet, make_vm, read_memory_mib

INPUT_SIZE_MIB = 256
MAX_GROWTH_MIB = 64
SEND_TIMEOUT_S = 30


def measure_growth_mib(process, port):
    initial_mib = read_memory_mib(process, "VmHWM")
    deadline = time.monotonic() + SEND_TIMEOUT_S
    if IS_CONTROL:
        for _ in range(200):
            with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
                connection.sendall(b"GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n")
                while connection.recv(65536):
                    pass
    else:
        with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
            try:
                for _ in range(INPUT_SIZE_MIB):
                    if time.monotonic() < deadline:
                        connection.sendall(bytes(1 << 20))
            except OSError as error:
                print(f"port {port} ended the connection: {error}")
    return read_memory_mib(process, "VmHWM") - initial_mib


def test_http_line(fleet):
    fleet.start_control_plane()
    fleet.apply_inventory(1, [{"name": "tenant", "vni": 1}], [make_vm(1, 1, "tenant")])
    host = fleet.start_host(1, 'metrics_address = "127.0.0.1:9100"')
    daemon_growth_mib = measure_growth_mib(host.daemon, 9100)
    controller_growth_mib = measure_growth_mib(fleet.controllers[0], 7480)
    has_bug = max(daemon_growth_mib, controller_growth_mib) > MAX_GROWTH_MIB
    return has_bug, (
        f"a client without credentials raised the peak memory "
        f"of overlayd by {daemon_growth_mib:.0f} MiB and of overlay-controller by "
        f"{controller_growth_mib:.0f} MiB"
    )


run_scenario(test_http_line, StressFleet)
