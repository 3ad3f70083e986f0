"""Removes from a host's network namespace what would not outlast a reboot."""

import asyncio
import contextlib
import errno
import os
import signal
import socket
from pathlib import Path

from . import linux, sandbox
from .processes import check_command, run_ip_commands

DELETED_DEVICE_GROUP = 9
UPLINK = "eth0"


async def kill_processes(host_name: str, spared_ids: set[int]) -> None:
    """Also ends those that the lab has not started itself, such as overlayd's device keeper.
    /proc has only the lab's own PID namespace."""
    namespace = sandbox.get_namespace_path(host_name)
    links = []
    for link in Path("/proc").glob("[0-9]*/ns/net"):
        process_id = int(link.parts[2])
        with contextlib.suppress(OSError):
            if process_id not in spared_ids and link.samefile(namespace):
                os.kill(process_id, signal.SIGKILL)
                links.append(link)
    while any(map(os.path.exists, links)):
        await asyncio.sleep(0.01)


def _detach_programs(host_name: str, interfaces: list[str]) -> None:
    with sandbox.enter_namespace(host_name):
        for interface in interfaces:
            for attach_type in (linux.BPF_TCX_INGRESS, linux.BPF_TCX_EGRESS):
                try:
                    while True:
                        linux.detach_first_program(socket.if_nametoindex(interface), attach_type)
                except OSError as error:
                    # Linux has no tcx before 6.6, and overlayd then uses the clsact qdisc.
                    if error.errno not in (errno.ENOENT, errno.EINVAL):
                        raise


async def reset_network(host_name: str, guest_interfaces: list[str]) -> None:
    """Keeps the uplink and the guests' devices, whose descriptors the fabric and the generators
    hold, but without their programs and qdiscs. The guests' devices are down afterwards."""
    kept_interfaces = [UPLINK, *guest_interfaces]
    with sandbox.enter_namespace(host_name):
        deleted_interfaces = {name for _, name in socket.if_nameindex()} - {"lo", *kept_interfaces}
    await run_ip_commands(host_name, [
        *(f"link set {name} down" for name in guest_interfaces),
        *(f"link set {name} group {DELETED_DEVICE_GROUP}" for name in deleted_interfaces),
        *([f"link delete group {DELETED_DEVICE_GROUP}"] if deleted_interfaces else [])])
    await asyncio.to_thread(_detach_programs, host_name, kept_interfaces)
    await run_ip_commands(host_name, [f"qdisc {verb} dev {name} clsact" for name in kept_interfaces
                                      for verb in ("replace", "delete")], "tc")
    await check_command(["nft", "flush ruleset"], host_name)
