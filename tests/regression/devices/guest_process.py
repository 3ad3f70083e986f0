"""A process that connects to a vhost-user socket on request, as a reconnecting guest does."""

import multiprocessing
import os
import struct
import time

from devices_setup import connect_driver
from harness.vhost_user import Request


def serve_connection_requests(socket_path, pipe):
    memory_descriptor = os.memfd_create("guest")
    pipe.send(True)
    while pipe.recv():
        try:
            with connect_driver(
                socket_path, memory_descriptor=memory_descriptor
            ).connection as peer:
                peer.send(struct.pack("III", Request.GET_FEATURES, 1, 0))
                pipe.send(bool(peer.recv(20)))
        except OSError:
            pipe.send(False)


class GuestProcess:
    def __init__(self, socket_path):
        self._pipe, child_pipe = multiprocessing.Pipe()
        multiprocessing.Process(target=serve_connection_requests, args=(socket_path, child_pipe),
                                daemon=True).start()
        self._pipe.recv()
        # File times have the resolution of the kernel's tick.
        time.sleep(0.05)

    def is_admitted(self):
        self._pipe.send(True)
        return self._pipe.recv()
