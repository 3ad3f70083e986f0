"""This machine's overlay-traffic processes. lab/traffic/README.md describes their interface."""

import asyncio
import collections
import json
import math
from pathlib import Path
from typing import Any

from . import sandbox
from .environment import Environment, gather_all, to_json_object
from .errors import LabError
from .host_files import HostFiles
from .hypervisors import Hypervisors
from .inventory import Inventory
from .json_socket import JsonObject, JsonSocket
from .processes import Process
from .schema import BackgroundTable, Stream, Vm

VMS_PER_GENERATOR = 3000
FPS_PER_GENERATOR = 400_000
CONNECT_TIMEOUT_S = 60
STATUS_KEYS = ("attached", "connected", "event_streams_connected", "frames_sent", "frames_skipped",
               "frames_received", "too_big_signals", "violations")


class Traffic:
    """Drives the VMs whose guest is "generator", and ignores the others."""

    def __init__(self, environment: Environment, inventory: Inventory,
                 hypervisors: Hypervisors) -> None:
        self._environment = environment
        self._inventory = inventory
        self._hypervisors = hypervisors
        self._directory = environment.output_directory / "traffic"
        self.plan_path = self._directory / "plan.json"
        self.processes: list[Process] = []
        self.result_paths: list[Path] = []
        self._sockets: list[JsonSocket] = []
        self._sockets_by_host: dict[str, JsonSocket] = {}

    async def start(self, background: BackgroundTable | None, streams: list[Stream],
                    duration_s: float) -> None:
        environment = self._environment
        self._directory.mkdir()
        self.plan_path.write_text(json.dumps(self._build_plan(background, streams, duration_s)))
        hosts = environment.select_local(environment.fleet.hosts)
        fleet_fps = background.fps if background else 0
        fps = fleet_fps * len(hosts) / len(environment.fleet.hosts)
        count = max(math.ceil(len(self._inventory.list_vms(hosts)) / VMS_PER_GENERATOR),
                    environment.options.generator_count or max(
                        math.ceil(fps / FPS_PER_GENERATOR),
                        environment.count_kernel_threads(fleet_fps)))
        count = min(count, len(hosts))
        options = ["--hugepages"] if environment.options.hugepages else []
        if background and background.poll_interval_us is not None:
            options.append(f"--poll-interval-us={background.poll_interval_us}")
        self._sockets = await gather_all(self._start_generator(i, options) for i in range(count))
        self._sockets_by_host = {name: self._sockets[i % count] for i, name in enumerate(hosts)}

    def _build_plan(self, background: BackgroundTable | None, streams: list[Stream],
                    duration_s: float) -> JsonObject:
        environment = self._environment
        fleet = environment.fleet
        plan = {
            "version": 1, "seed": environment.options.seed, "duration_s": duration_s,
            "underlay_mtu": environment.underlay.mtu,
            "hosts": [{"name": host.name, "address": host.address}
                      for host in fleet.hosts.values()],
            "networks": [to_json_object(network, "present") for network in fleet.networks.values()],
            "vms": [{"name": vm.name, "network": vm.network, "host": vm.host, "mac": vm.mac,
                     "ip": vm.ip, "tags": vm.tags, "present": vm.present,
                     "background": vm.background}
                    for vm in fleet.vms.values() if vm.guest == "generator"],
            "streams": [to_json_object(stream) for stream in streams],
        }
        if background:
            plan["background"] = to_json_object(background, "poll_interval_us")
        return plan

    async def _start_generator(self, index: int, options: list[str]) -> JsonSocket:
        environment = self._environment
        name = f"traffic{index}"
        socket_path = sandbox.WORK_DIRECTORY / f"{name}.sock"
        result_path = self._directory / f"{name}.result"
        process = environment.supervisor.start_lab_tool(name, [
            environment.get_program("overlay-traffic"), "--plan", self.plan_path,
            "--control", socket_path, "--result", result_path,
            f"--clock-offset-ns={environment.clock_offset_ns}", *options], None)
        self.processes.append(process)
        self.result_paths.append(result_path)
        await process.wait_until_ready()
        connection = JsonSocket(name)
        await connection.connect(socket_path)
        return connection

    async def attach_vms(self, vms: list[Vm], state: Any = None) -> None:
        """Starts the guests that are on this machine. `state` comes from detach_vm()."""
        ports: dict[JsonSocket, list[JsonObject]] = collections.defaultdict(list)
        for vm in vms:
            if vm.guest == "generator" and vm.host in self._sockets_by_host:
                port = self._build_port(vm) | ({} if state is None else {"state": state})
                ports[self._sockets_by_host[vm.host]].append(port)
        await gather_all(connection.send_command("attach", ports=items)
                         for connection, items in ports.items())

    def _build_port(self, vm: Vm) -> JsonObject:
        port = {"vm": vm.name, "host": vm.host}
        port_type = self._inventory.get_port_type(vm)
        if port_type == "vhost-user":
            return port | {"socket": str(HostFiles(vm.host).get_port_socket(vm.name))}
        if process := self._hypervisors.find_process(vm.name, vm.host):
            return port | {"process": process.pid}
        device_key = "tap" if port_type == "adopted" else "interface"
        return port | {device_key: self._inventory.interfaces[vm.name],
                       "namespace": str(sandbox.get_namespace_path(vm.host))}

    async def detach_vm(self, vm: Vm) -> Any:
        """Returns the guest's state, or None if it is not on this machine."""
        return (await self.send_vm_command("detach", vm)).get("state")

    async def send_vm_command(self, command: str, vm: Vm) -> JsonObject:
        if vm.guest != "generator" or vm.host not in self._sockets_by_host:
            return {}
        return await self._sockets_by_host[vm.host].send_command(command, vm=vm.name)

    async def watch_events(self, host_names: list[str]) -> None:
        await gather_all(self._sockets_by_host[name].send_command(
            "watch_events", sockets=[{"host": name, "path": str(HostFiles(name).event_socket)}])
            for name in host_names)

    async def send_to_all(self, command: str, **arguments: Any) -> list[JsonObject]:
        return await gather_all(item.send_command(command, **arguments) for item in self._sockets)

    async def get_status(self) -> dict[str, int]:
        replies = await self.send_to_all("get_status")
        return {key: sum(reply[key] for reply in replies) for key in STATUS_KEYS}

    async def wait_until_connected(self, event_stream_count: int) -> None:
        deadline = asyncio.get_running_loop().time() + CONNECT_TIMEOUT_S
        while True:
            status = await self.get_status()
            if (status["connected"] == status["attached"]
                    and status["event_streams_connected"] >= event_stream_count):
                return
            if asyncio.get_running_loop().time() > deadline:
                raise LabError(
                    f"after {CONNECT_TIMEOUT_S} s, {status['connected']} of {status['attached']} "
                    f"guests and {status['event_streams_connected']} of {event_stream_count} "
                    "event streams are connected")
            await asyncio.sleep(0.05)

    async def finish(self) -> None:
        """Makes the generators write their result files and exit."""
        for process in self.processes:
            process.is_exit_expected = True
        await self.send_to_all("finish")
        for process in self.processes:
            if await process.wait_for_exit() != 0:
                raise LabError(process.describe_failure())
