#!/usr/bin/env python3
"""Most of a VM's idle TCP connections do not resume if their server sends on all of them at once.

A proxy has 8,000 idle connections to a broker when its network becomes stateful. The broker then
publishes one message. A table keeps 512 probe requests, so each round of retransmissions resumes at
most 512 connections, while the rounds get twice as far apart. --control opens the connections in
the stateful network. --tap uses `tap` ports.
"""

import resource
import select
import socket
import time

from harness import Fleet, run_scenario
from rules_setup import DB_TAG, WEB_TAG, add_rule, create_guests, enforce_rules, pin_neighbors

CONNECTION_COUNT = 8000
PORT = 5672
OBSERVATION_S = 60


def run_test(fleet, is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * CONNECTION_COUNT + 1000,) * 2)
    proxy, broker = create_guests(fleet, 2, [("proxy", 0, [WEB_TAG]), ("broker", 1, [DB_TAG])])
    pin_neighbors(proxy, broker)
    add_rule(fleet, "allow", f"--from={WEB_TAG}", f"--to={DB_TAG}", "--protocol=tcp",
             f"--ports={PORT}")
    if is_control:
        enforce_rules(fleet)
    with broker.enter_namespace():
        listener = socket.create_server((broker.ipv4, PORT))
    with proxy.enter_namespace():
        connections = [(socket.create_connection((broker.ipv4, PORT), 10), listener.accept()[0])
                       for _ in range(CONNECTION_COUNT)]
    enforce_rules(fleet)

    poller = select.epoll()
    for client, server in connections:
        poller.register(client, select.EPOLLIN | select.EPOLLONESHOT)
        server.send(b"message")
    start_time, received_count = time.monotonic(), 0
    while received_count < CONNECTION_COUNT and time.monotonic() - start_time < OBSERVATION_S:
        received_count += len(poller.poll(0.5, CONNECTION_COUNT))
    return (
        received_count < CONNECTION_COUNT,
        f"after {time.monotonic() - start_time:.0f} s, {CONNECTION_COUNT - received_count} of "
        f"{CONNECTION_COUNT} allowed connections have not delivered the message",
    )


run_scenario(run_test, Fleet, 118)
