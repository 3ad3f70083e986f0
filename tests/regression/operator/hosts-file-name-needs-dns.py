#!/usr/bin/env python3
"""CT2, RS9: while the DNS server is silent, a host cannot join a controller that /etc/hosts names.

The fleet has private copies of /etc/hosts and /etc/resolv.conf, and its own DNS server. That
server stops answering, and then the controller restarts. --control keeps it answering, always
with NXDOMAIN.
"""
import socket
import threading
import time

from harness import CONTROLLER_ADDRESS, IS_CONTROL, poll_until, run_command, run_scenario
from operator_setup import OperatorFleet

JOIN_TIMEOUT_SECONDS = 90


def serve_nxdomain(server, is_answering):
    while True:
        query, client = server.recvfrom(1500)
        if is_answering.is_set():
            server.sendto(query[:2] + b"\x81\x83" + query[4:], client)


def test_hosts_file(fleet):
    for name, content in (
        ("hosts", f"127.0.0.1 localhost\n{CONTROLLER_ADDRESS} controller-1\n"),
        ("resolv.conf", f"nameserver {CONTROLLER_ADDRESS}\n"),
    ):
        (fleet.directory / name).write_text(content)
        run_command("mount", "--bind", fleet.directory / name, f"/etc/{name}")
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((CONTROLLER_ADDRESS, 53))
    is_answering = threading.Event()
    is_answering.set()
    threading.Thread(target=serve_nxdomain, args=(server, is_answering), daemon=True).start()
    fleet.start_fleet(1, endpoints=["controller-1:7400"])

    if not IS_CONTROL:
        is_answering.clear()
    run_command("nsenter", "--net=/run/netns/h1", "getent", "ahosts", "controller-1", timeout_s=3)
    fleet.stop_controller()
    fleet.start_controller()
    time.sleep(1)
    has_joined = poll_until(
        lambda: fleet.get_host(1).get_status()["is_connected"], JOIN_TIMEOUT_SECONDS
    )
    return not has_joined, (
        f"getent resolves controller-1 at once; h1 rejoined within {JOIN_TIMEOUT_SECONDS} s: "
        f"{has_joined}; its last log line: {fleet.get_host('h1').read_log().splitlines()[-1][27:]}"
    )


run_scenario(test_hosts_file, OperatorFleet)
