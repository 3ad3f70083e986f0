"""This machine's overlay-fabric process. lab/fabric/README.md describes its interface."""

import json
from pathlib import Path

from . import sandbox
from .environment import Environment, to_json_object
from .host_files import HostFiles
from .json_socket import JsonObject, JsonSocket

HOST_PREFIX_LENGTH = 12


class Fabric:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._directory = environment.output_directory / "fabric"
        self._socket_path = sandbox.WORK_DIRECTORY / "fabric.sock"
        self._socket = JsonSocket("overlay-fabric", self._announce_match)

    async def start(self, fps: float) -> None:
        """The namespaces of this machine's endpoints must exist."""
        environment = self._environment
        self._directory.mkdir()
        config_path = self._directory / "config.json"
        config_path.write_text(json.dumps(self._build_config(fps)))
        self.process = environment.supervisor.start_lab_tool(
            "fabric", [environment.get_program("overlay-fabric"), "--config", config_path], None)
        await self.process.wait_until_ready()
        await self._socket.connect(self._socket_path)

    def _build_config(self, fps: float) -> JsonObject:
        environment = self._environment
        underlay, machines = environment.underlay, environment.machines
        addresses = {name: host.address for name, host in environment.fleet.hosts.items()}
        addresses |= environment.fleet.control_addresses
        config = {
            "version": 1, "seed": environment.options.seed,
            "control_socket": str(self._socket_path), "output_directory": str(self._directory),
            "thread_count": underlay.threads or environment.count_kernel_threads(fps),
            "clock_offset_ns": environment.clock_offset_ns,
            **to_json_object(underlay, "threads", "on_link"),
            "endpoints": [self._build_endpoint(*item) for item in addresses.items()],
        }
        if environment.options.capture:
            config["pcap_file"] = str(environment.output_directory / "underlay.pcap")
        if machines.count > 1:
            config["machine_index"] = machines.index
            config["machines"] = [{"address": address, "port": machines.port + 1}
                                  for address in machines.addresses]
        return config

    def _build_endpoint(self, name: str, address: str) -> JsonObject:
        environment = self._environment
        endpoint: JsonObject = {"name": name, "address": address,
                                "machine_index": environment.get_machine_index(name)}
        if endpoint["machine_index"] != environment.machines.index:
            return endpoint
        endpoint["namespace"] = str(sandbox.get_namespace_path(name))
        if host := environment.fleet.hosts.get(name):
            if environment.underlay.on_link:
                endpoint["prefix_length"] = HOST_PREFIX_LENGTH
            if environment.fleet.table.uplink == "vhost-user" and host.build != "stock":
                endpoint["vhost_user_socket"] = str(HostFiles(name).uplink_socket)
        return endpoint

    def _announce_match(self, event: JsonObject) -> None:
        self._environment.machines.announce(event["id"], event)

    async def set_rule(self, rule_id: str, match: JsonObject, effect: JsonObject) -> None:
        """Leaves out the keys whose value is None."""
        match, effect = ({key: value for key, value in table.items() if value is not None}
                         for table in (match, effect))
        if any(name.startswith("move_flush") for name in match.get("messages", [])):
            # These names of release 0.2.0 stand for the messages of a move in any release.
            match["messages"] = [*match["messages"], "move_batch"]
        await self._socket.send_command(
            "set_rule", rule={"id": rule_id, "match": match, "effect": effect})

    async def remove_rule(self, rule_id: str) -> int:
        """Returns the number of this machine's packets that the rule affected."""
        return int((await self._socket.send_command("remove_rule", id=rule_id))["packet_count"])

    async def get_counters(self) -> JsonObject:
        return dict((await self._socket.send_command("get_counters"))["counters"])

    async def stop(self) -> JsonObject:
        """Returns the summary, without waiting for the kernel to remove the TAP devices."""
        self.process.is_exit_expected = True
        await self._socket.send_command("stop")
        return dict(json.loads((self._directory / "summary.json").read_text()))

    def list_wire_records(self) -> list[Path]:
        return sorted(self._directory.glob("wire-*.record"))
