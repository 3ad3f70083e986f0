#!/usr/bin/env python3
"""A slow metrics client keeps overlayd from exiting after it has stopped forwarding.

A client sends its request at two bytes a second (all at once with --control) while overlayd gets
SIGTERM.
"""
import contextlib
import socket
import time

from harness import IS_CONTROL, run_scenario
from stress_setup import FrameStream, StressFleet, TapGuest, make_vm

EXIT_TIMEOUT_S = 20


def test_exit(fleet):
    fleet.start_control_plane()
    fleet.apply_inventory(
        2, [{"name": "tenant", "vni": 1}], [make_vm(1, 1, "tenant"), make_vm(2, 2, "tenant")]
    )
    host = fleet.start_host(1, 'metrics_address = "127.0.0.1:9100"')
    fleet.start_host(2)
    client = socket.create_connection(("127.0.0.1", 9100))
    client.sendall(b"GET /metrics HTTP/1.1\r\nUser-Agent: a" + (b"\r\n\r\n" if IS_CONTROL else b""))
    time.sleep(0.2)
    with FrameStream(TapGuest(1), TapGuest(2), 100, drain_timeout_s=0) as stream:
        host.daemon.terminate()
        start_time = time.monotonic()
        while (
            is_running := host.daemon.poll() is None
        ) and time.monotonic() - start_time < EXIT_TIMEOUT_S:
            if not IS_CONTROL:
                with contextlib.suppress(OSError):
                    client.send(b"a")
            time.sleep(0.5)
    if is_running:
        return True, (
            f"overlayd is still running {EXIT_TIMEOUT_S} s after SIGTERM, and has forwarded "
            f"{len(stream.received)} of {stream.sent_count} frames since"
        )
    return False, f"overlayd exited within {time.monotonic() - start_time:.1f} s"


run_scenario(test_exit, StressFleet)
