#!/usr/bin/env python3
"""A TCP connection that a VM has opened from its listening port gets no more replies once its
network becomes stateful, although a rule allows it.

Peer-to-peer programs connect from their listening port with SO_REUSEPORT. node has such a
connection to db, and then accepts one from web. With --control, it connects from another port.
"""

import select
import socket

from harness import Fleet, run_scenario
from rules_setup import DB_TAG, OTHER_TAG, WEB_TAG, add_rule, create_guests, enforce_rules

NODE_PORT, DB_PORT = 4001, 5000


def bind_socket(guest, port):
    with guest.enter_namespace():
        handle = socket.socket()
    handle.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    handle.settimeout(10)
    handle.bind((guest.ipv4, port))
    return handle


def is_delivered(sender, receiver):
    sender.sendall(b"x")
    return bool(select.select([receiver], [], [], 8)[0] and receiver.recv(1))


def run_test(fleet, is_control):
    node, db, web = create_guests(
        fleet, 2, [("node", 0, [OTHER_TAG]), ("db", 1, [DB_TAG]), ("web", 1, [WEB_TAG])])
    node_listener, db_listener = bind_socket(node, NODE_PORT), bind_socket(db, DB_PORT)
    node_listener.listen()
    db_listener.listen()
    client = bind_socket(node, NODE_PORT + is_control)
    client.connect((db.ipv4, DB_PORT))
    server = db_listener.accept()[0]

    for source, destination, port in ((OTHER_TAG, DB_TAG, DB_PORT),
                                      (WEB_TAG, OTHER_TAG, NODE_PORT)):
        add_rule(fleet, "allow", f"--from={source}", f"--to={destination}", "--protocol=tcp",
                 f"--ports={port}")
    enforce_rules(fleet)
    web_client = bind_socket(web, 0)
    web_client.connect((node.ipv4, NODE_PORT))

    assert is_delivered(client, server)
    has_reply = is_delivered(server, client)
    return not has_reply, f"the reply of db {'arrived' if has_reply else 'is missing after 8 s'}"


run_scenario(run_test, Fleet, 90)
