#!/usr/bin/env python3
"""A TAP device that was moved into its guest before an upgrade must survive it and a restart.

The script plays systemd's descriptor store (FileDescriptorStoreMax= of the shipped unit), as
tests/daemon/test_port_identity.py does. --control starts with the current release instead of
$PREVIOUS_RELEASE.
"""

import os
import signal
import socket
import time

from devices_setup import DeviceFleet, count_ping_replies, format_vm
from harness import BIN_DIRECTORY, SetupError, run_isolated, run_shell, wait_until

# As systemd passes a stored descriptor, by sd_listen_fds(3).
LISTEN_SCRIPT = 'exec 3<&0; LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=$0 exec "$@" </dev/null'


def run_test(is_control):
    fleet = DeviceFleet(2, [format_vm(1, 1), format_vm(2, 2)])
    first_release = BIN_DIRECTORY if is_control else os.path.abspath(os.environ["PREVIOUS_RELEASE"])
    fleet.get_host(1).start_daemon(build=f"{first_release}/overlayd")
    fleet.get_host(2).start_daemon()
    fleet.attach_guest(1, 1, moves_device=True)
    fleet.attach_guest(2, 2)
    command = ["nsenter", "--net=/run/netns/h1", BIN_DIRECTORY / "overlayd", "--config",
               fleet.directory / "h1/overlayd.toml"]
    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(str(fleet.directory / "manager"))
    manager.settimeout(20)
    environment = {**os.environ, "NOTIFY_SOCKET": manager.getsockname()}
    previous_process = fleet.get_host("h1").daemon
    fleet.get_host("h1").launch_command([*command, "--handover"], env=environment)
    previous_process.wait(20)
    descriptors = []
    while not descriptors:
        message, descriptors, _, _ = socket.recv_fds(manager, 4096, 1)
    name = dict(line.split("=") for line in message.decode().splitlines())["FDNAME"]
    if count_ping_replies(2, 1) != 5:
        raise SetupError("vm2 does not reach vm1 after the handover")
    fleet.get_host(1).stop_daemon(signal.SIGTERM)
    fleet.get_host("h1").launch_command(
        ["sh", "-c", LISTEN_SCRIPT, name, *command], env=environment, stdin=descriptors[0]
    )
    messages = []
    wait_until(lambda: messages.append(manager.recv(4096)) or b"READY=1" in messages[-1],
               "h1 is ready")
    os.close(descriptors[0])
    time.sleep(4)
    reply_count = count_ping_replies(2, 1, 10)
    host_devices = run_shell("ip -brief link show type tun", "h1").split()[:1]
    print(f"{'OK' if reply_count == 10 else 'BUG'}: {reply_count} of 10 pings answered after the "
          f"restart; TAP devices on the host: {host_devices}; "
          f"status error {fleet.get_host(1).get_status().get('error')!r}")
    return int(reply_count != 10)


run_isolated(run_test)
