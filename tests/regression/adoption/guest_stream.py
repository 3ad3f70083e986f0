"""A TCP stream with random contents between two Linux guests."""

import os
import socket
import threading

from harness import enter_namespace

STREAM_SIZE = 4 << 20
TIMEOUT_S = 20


def transfer_stream(sender, receiver):
    """Returns whether STREAM_SIZE random bytes arrive unchanged within TIMEOUT_S."""
    data, received = os.urandom(STREAM_SIZE), bytearray()
    with enter_namespace(receiver.name):
        listener = socket.create_server((receiver.ipv4, 0))
    with enter_namespace(sender.name):
        try:
            client = socket.create_connection(listener.getsockname(), TIMEOUT_S)
        except OSError:
            return False
    connection = listener.accept()[0]

    def receive_data():
        while len(received) < STREAM_SIZE:
            received.extend(connection.recv(1 << 16))

    thread = threading.Thread(target=receive_data, daemon=True)
    thread.start()
    threading.Thread(target=client.sendall, args=(data,), daemon=True).start()
    thread.join(TIMEOUT_S)
    return received == data
