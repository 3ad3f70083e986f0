"""Clients of metrics_address that send too much."""
import contextlib
import gzip
import os
import socket
import time
import urllib.request

import pytest
from scripted_fleet import TIMEOUT

ADDRESS = "127.0.0.1", 9100


@pytest.fixture
def host(fleet):
    instance = fleet.add_host(f'metrics_address = "{ADDRESS[0]}:{ADDRESS[1]}"')
    fleet.controller.assign_stage("legacy")
    instance.start_daemon()
    return instance


def read_metrics(**headers):
    request = urllib.request.Request(f"http://{ADDRESS[0]}:{ADDRESS[1]}/metrics", headers=headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=TIMEOUT) as response:
        return response.read().decode()


def read_peak_memory_mib(host):
    with open(f"/proc/{host.process.handle.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) / 1024


def make_compressed_request():
    body = gzip.compress(bytes(128 << 20))
    return (b"POST /metrics HTTP/1.1\r\nContent-Encoding: gzip\r\n"
            b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))


@pytest.mark.parametrize("make_request", [
    lambda: b"GET /metrics HTTP/1.1\r\n" + (b"Name: " + b"v" * 4000 + b"\r\n") * 32_000,
    make_compressed_request], ids=["headers", "compressed_body"])
def test_large_request_takes_no_memory(host, make_request):
    initial_mib = read_peak_memory_mib(host)
    with socket.create_connection(ADDRESS, TIMEOUT) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(make_request())
            connection.recv(1)
    assert read_peak_memory_mib(host) - initial_mib < 32
    assert "overlayd_" in read_metrics()


def test_ranges_do_not_multiply_the_response(host):
    assert len(read_metrics(Range="bytes=" + ",".join(["0-"] * 100))) < 2 * len(read_metrics())


def test_idle_connections_take_a_bounded_number_of_descriptors(host):
    def count_descriptors():
        return len(os.listdir(f"/proc/{host.process.handle.pid}/fd"))

    initial_count = count_descriptors()
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(TimeoutError):
            for _ in range(300):
                stack.enter_context(socket.create_connection(ADDRESS, 0.5))
                time.sleep(0.005)  # The listener has a backlog of 5.
                assert count_descriptors() - initial_count < 100
