"""The local socket through which other overlay-lab commands reach a fleet that is up.

It is an abstract Unix socket, so it vanishes with the lab. Both ends require the same user.
"""

import asyncio
import json
import os
import socket
import struct
import tomllib
from typing import Any

from . import sandbox
from .actions.step import AnyStep, Context, Validation, run_sequence
from .errors import LabError, get_first_error
from .guest_devices import get_guest_namespace
from .json_socket import JsonObject
from .lab import Lab
from .toml_reader import InvalidValue, convert_value


def _get_socket_address(name: str) -> str:
    return f"\0overlay-lab/{name}"


def _get_peer_pid(connection: Any) -> int:
    pid, uid, _ = struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED,
                                                            12))
    if uid != os.geteuid():
        raise LabError("the lab belongs to another user; use sudo")
    return int(pid)


def send_request(name: str, request: JsonObject) -> tuple[JsonObject, int]:
    """Returns the reply and the lab's process ID. It blocks while the lab is starting."""
    with socket.socket(socket.AF_UNIX) as connection:
        try:
            connection.connect(_get_socket_address(name))
            pid = _get_peer_pid(connection)
            connection.sendall(json.dumps(request).encode() + b"\n")
            line = connection.makefile("rb").readline()
        except ConnectionError:
            line = b""
    if not line:
        raise LabError(f"no lab named '{name}' is up")
    reply = json.loads(line)
    if "error" in reply:
        raise LabError(reply["error"])
    return reply, pid


class LabServer:
    def __init__(self, name: str) -> None:
        """Reserves `name`. Requests wait until serve() runs."""
        self._name = name
        self._listener = socket.socket(socket.AF_UNIX)
        try:
            self._listener.bind(_get_socket_address(name))
        except OSError as error:
            raise LabError(f"cannot use the name '{name}': {error.strerror}; pass another "
                           "--name") from error

    def listen(self) -> None:
        """Call it in the sandbox: clients find the namespaces through the listening process."""
        self._listener.listen()

    async def serve(self, context: Context, validation: Validation,
                    stop_request: asyncio.Event) -> None:
        async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            reply: JsonObject = {}
            try:
                _get_peer_pid(writer.get_extra_info("socket"))
                request = json.loads(await reader.readline())
                if request["type"] == "steps":
                    await _run_steps(request["steps"], context.create_child(), validation)
                elif request["type"] == "stop":
                    stop_request.set()
                else:
                    reply = _describe_lab(context.lab)
            except* (LabError, OSError, ValueError) as errors:
                reply = {"error": str(get_first_error(errors))}
            writer.write(json.dumps(reply).encode() + b"\n")
            writer.close()

        async with await asyncio.start_unix_server(handle_client, sock=self._listener):
            option = "" if self._name == "default" else f" --name {self._name}"
            print(f"The fleet is up. From another terminal:\n"
                  f"  overlay-lab ctl{option} status\n"
                  f"  overlay-lab exec{option} VM_OR_HOST COMMAND...\n"
                  f"  overlay-lab down{option}", flush=True)
            await stop_request.wait()


async def _run_steps(texts: list[str], context: Context, validation: Validation) -> None:
    try:
        tables = [tomllib.loads(f"step = {{{text}}}")["step"] for text in texts]
        steps = convert_value(list[AnyStep], tables, ("step",))
        validation.check_steps(steps, "step")
    except tomllib.TOMLDecodeError as error:
        raise LabError(f"a step is not the content of a TOML inline table: {error}") from error
    except InvalidValue as error:
        raise LabError(f"{'.'.join(map(str, error.path))}: {error}") from error
    await run_sequence(steps, context)


def _describe_lab(lab: Lab) -> JsonObject:
    fleet = lab.environment.fleet
    namespaces = {name: name for name in [*fleet.hosts, *fleet.control_addresses]}
    namespaces |= {vm.name: get_guest_namespace(vm.name) for vm in lab.inventory.vms.values()
                   if vm.guest == "namespace" and vm.present}
    return {
        "environment": lab.control_plane.operator_environment,
        "inventory": str(lab.control_plane.inventory_path),
        "namespaces": {name: str(sandbox.get_namespace_path(namespace))
                       for name, namespace in namespaces.items()},
        "hosts": {name: {"address": host.host.address, "config": str(host.files.config),
                         "runtime_directory": str(host.files.runtime_directory),
                         "build": "stock" if host.is_unmanaged else host.build}
                  for name, host in lab.hosts.items()},
        "vms": {vm.name: {"host": vm.host, "network": vm.network, "mac": vm.mac, "ip": vm.ip,
                          "vni": lab.inventory.networks[vm.network].vni, "guest": vm.guest,
                          **({"socket": str(lab.hosts[vm.host].files.get_port_socket(vm.name))}
                             if lab.inventory.get_port_type(vm) == "vhost-user"
                             else {"interface": lab.inventory.interfaces[vm.name]})}
                for vm in lab.inventory.list_vms(fleet.hosts)}}
