"""Removes from a host's network namespace what would not outlast a reboot."""

import asyncio
import contextlib
import errno
import json
import os
import signal
import socket
from pathlib import Path

from . import linux, sandbox
from .processes import check_command, run_ip_commands

DELETED_DEVICE_GROUP = 9
UPLINK = "eth0"


def _signal_processes(host_name: str, spared_ids: set[int], number: int) -> list[Path]:
    """Includes those that the lab has not started itself, such as overlayd's device keeper. /proc
    has only the lab's own PID namespace. Returns paths that exist while they run."""
    namespace = sandbox.get_namespace_path(host_name)
    links = []
    for link in Path("/proc").glob("[0-9]*/ns/net"):
        process_id = int(link.parts[2])
        with contextlib.suppress(OSError):
            if process_id not in spared_ids and link.samefile(namespace):
                os.kill(process_id, number)
                links.append(link)
    return links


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


async def reset_host(host_name: str, guest_interfaces: list[str], bridges: list[str],
                     spared_ids: set[int]) -> None:
    """Keeps the uplink and the guests' devices, whose descriptors the fabric and the generators
    hold, but not their programs and qdiscs. It also keeps the bridges, but not their entries: the
    deletion of each would hold the RTNL lock, which the machine's hosts share, for 100 ms."""
    # An exiting process would delete its devices one by one, which takes seconds.
    _signal_processes(host_name, spared_ids, signal.SIGSTOP)
    kept_interfaces = [UPLINK, *guest_interfaces]
    with sandbox.enter_namespace(host_name):
        deleted_interfaces = ({name for _, name in socket.if_nameindex()}
                              - {"lo", *kept_interfaces, *bridges})
    await run_ip_commands(host_name, [
        *(f"link set {name} group {DELETED_DEVICE_GROUP}" for name in deleted_interfaces),
        *([f"link delete group {DELETED_DEVICE_GROUP}"] if deleted_interfaces else [])])
    links = _signal_processes(host_name, spared_ids, signal.SIGKILL)
    while any(map(os.path.exists, links)):
        await asyncio.sleep(0.01)
    await run_ip_commands(host_name, [f"fdb flush dev {name} nopermanent" for name in bridges],
                          "bridge")
    await asyncio.to_thread(_detach_programs, host_name, [*kept_interfaces, *bridges])
    qdiscs = json.loads(await check_command(["tc", "-json", "qdisc"], host_name))
    await run_ip_commands(host_name, [f"qdisc delete dev {qdisc['dev']} clsact"
                                      for qdisc in qdiscs if qdisc["kind"] == "clsact"], "tc")
    await check_command(["nft", "flush ruleset"], host_name)
