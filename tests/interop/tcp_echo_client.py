"""Streams random bytes to the echo server at ADDRESS and compares what comes back.

For each line on standard input it prints the count of verified bytes. It exits on a difference,
a reset or the end of the connection.
"""

import os
import select
import socket
import sys

WINDOW_BYTES = 256 * 1024


def main(address):
    connection = socket.create_connection((address, 7), timeout=60)
    connection.setblocking(False)
    in_flight = bytearray()
    verified_count = 0
    while True:
        writers = [connection] if len(in_flight) < WINDOW_BYTES else []
        readable, writable, _ = select.select([connection, sys.stdin], writers, [])
        if writable:
            block = os.urandom(32 * 1024)
            in_flight += block[:connection.send(block)]
        if connection in readable:
            echo = connection.recv(WINDOW_BYTES)
            if not echo or not in_flight.startswith(echo):
                sys.exit(f"the stream ended or differs after {verified_count} bytes")
            del in_flight[:len(echo)]
            verified_count += len(echo)
        if sys.stdin in readable:
            if not sys.stdin.readline():
                return
            print(verified_count, flush=True)


if __name__ == "__main__":
    main(sys.argv[1])
