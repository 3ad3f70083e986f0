"""etcd, the controllers and the operator's commands. They run on machine 0."""

import asyncio
import json
import shutil
from collections.abc import Sequence
from pathlib import Path

from .disks import Disk
from .environment import Environment, gather_all
from .errors import LabError
from .fleet import OPERATOR
from .host_files import CREDENTIALS_DIRECTORY
from .inventory import Inventory
from .json_socket import JsonObject
from .nodes import Node
from .processes import CommandResult, check_command, run_command
from .sandbox import WORK_DIRECTORY

CONTROLLER_PORT = 7400
DASHBOARD_PORT = 7480
ETCD_CLIENT_PORT = 2379
ETCD_PEER_PORT = 2380
ETCD_DISK_MIB = 4096
TLS_FILE_NAMES = ("ca.pem", "certificate.pem", "key.pem")
OPERATOR_CREDENTIALS = CREDENTIALS_DIRECTORY / "operator"


class EtcdNode(Node):
    def list_member_options(self) -> list[str | Path]:
        members = self.environment.fleet.etcd_members
        peer_urls = {name: f"http://{ip}:{ETCD_PEER_PORT}" for name, ip in members.items()}
        return ["--name", self.name, "--data-dir", self.get_disk().directory / "etcd",
                "--initial-advertise-peer-urls", peer_urls[self.name],
                "--initial-cluster", ",".join(f"{name}={url}" for name, url in peer_urls.items())]

    async def start(self) -> None:
        """Does not wait: a member becomes ready only with a quorum."""
        address = self.environment.fleet.etcd_members[self.name]
        client_url = f"http://{address}:{ETCD_CLIENT_PORT}"
        self.process = self.environment.supervisor.start_process(self.name, [
            "etcd", *self.list_member_options(), "--logger", "zap", "--log-level", "warn",
            "--listen-peer-urls", f"http://{address}:{ETCD_PEER_PORT}",
            "--listen-client-urls", client_url, "--advertise-client-urls", client_url], self.name)


class ControllerNode(Node):
    async def start(self) -> None:
        """Does not wait: a controller becomes ready only once etcd answers."""
        environment = self.environment
        address = environment.fleet.controllers[self.name]
        self.process = environment.supervisor.start_process(self.name, [
            environment.get_program("overlay-controller", self.release), "--etcd", _join_endpoints(
                environment.fleet.etcd_members, ETCD_CLIENT_PORT), "--etcd-plaintext",
            "--listen", f"{address}:{CONTROLLER_PORT}",
            "--http-listen", f"127.0.0.1:{DASHBOARD_PORT}",
            "--credentials", CREDENTIALS_DIRECTORY / "controller",
            "--log-level", environment.options.log_level], self.name)


async def _start_nodes(nodes: Sequence[Node]) -> None:
    await gather_all(node.start() for node in nodes)
    await gather_all(node.get_process().wait_until_ready() for node in nodes)


def _join_endpoints(addresses: dict[str, str], port: int) -> str:
    return ",".join(f"{address}:{port}" for address in addresses.values())


class ControlPlane:
    def __init__(self, environment: Environment, inventory: Inventory) -> None:
        self._environment = environment
        self._inventory = inventory
        self._backup_path = WORK_DIRECTORY / "etcd-backup.db"
        self._etcd_nodes: list[EtcdNode] = []
        self.nodes: dict[str, Node] = {}
        self.inventory_path = environment.output_directory / "inventory.toml"
        self.operator_environment = {
            "OVERLAY_CONTROLLER": _join_endpoints(environment.fleet.controllers, CONTROLLER_PORT),
            "OVERLAY_CREDENTIALS": str(OPERATOR_CREDENTIALS)}

    async def create_credentials(self) -> None:
        """Machine 0 issues them and sends the others a copy."""
        environment = self._environment
        paths = [OPERATOR_CREDENTIALS / name for name in TLS_FILE_NAMES]
        paths += [CREDENTIALS_DIRECTORY / "hosts" / host / name for host in environment.fleet.hosts
                  for name in (*TLS_FILE_NAMES, "control.key")]
        if environment.machines.is_leader:
            await check_command([environment.get_program("overlayctl"), "credentials",
                                 CREDENTIALS_DIRECTORY, "--host",
                                 ",".join(environment.fleet.hosts)])
            environment.machines.announce("credentials", [path.read_text() for path in paths])
            return
        for path, text in zip(paths, await environment.machines.wait_for_value("credentials")):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(0o600)
            path.write_text(text)

    async def start(self) -> None:
        environment = self._environment
        for name in environment.fleet.etcd_members:
            disk = Disk(WORK_DIRECTORY / "disks" / name)
            await disk.create(ETCD_DISK_MIB)
            self._etcd_nodes.append(EtcdNode(environment, name, disk))
        controllers = [ControllerNode(environment, name) for name in environment.fleet.controllers]
        for controller in controllers:
            controller.release = environment.fleet.table.controller_release
        self.nodes = {node.name: node for node in [*self._etcd_nodes, *controllers]}
        await _start_nodes(self._etcd_nodes)
        await _start_nodes(controllers)
        await self.apply_inventory()

    async def run_overlayctl(self, *arguments: str | Path) -> CommandResult:
        """The operator upgrades overlayctl after the last controller."""
        is_previous = any(isinstance(node, ControllerNode) and node.release == "previous"
                          for node in self.nodes.values())
        program = self._environment.get_program("overlayctl",
                                                "previous" if is_previous else "current")
        return await run_command([program, *arguments], OPERATOR, self.operator_environment)

    async def check_overlayctl(self, *arguments: str | Path) -> str:
        return (await self.run_overlayctl(*arguments)).require_success()

    def write_inventory(self) -> Path:
        temporary = self.inventory_path.with_suffix(".new")
        temporary.write_text(self._inventory.format_file())
        return temporary.replace(self.inventory_path)

    async def apply_inventory(self, *options: str) -> None:
        await self.check_overlayctl("apply", self.write_inventory(), "--accept-mtu-reduction",
                                    *options)

    async def get_status(self, timeout_s: float = 60) -> JsonObject:
        return dict(json.loads(
            await self.check_overlayctl("status", "--json", "--timeout", str(timeout_s))))

    async def back_up_store(self) -> None:
        address = next(iter(self._environment.fleet.etcd_members.values()))
        await check_command(["etcdctl", "--endpoints", f"{address}:{ETCD_CLIENT_PORT}",
                             "snapshot", "save", self._backup_path], OPERATOR)

    async def restore_store(self) -> None:
        """Replaces every member's data with the backup, under running controllers."""
        if not self._backup_path.exists():
            raise LabError("restore_store needs an earlier back_up_store step")
        await gather_all(node.stop("kill") for node in self._etcd_nodes)
        for node in self._etcd_nodes:
            shutil.rmtree(node.get_disk().directory / "etcd")
            await check_command(["etcdctl", "snapshot", "restore", self._backup_path,
                                 *node.list_member_options()])
        await _start_nodes(self._etcd_nodes)


class StageSampler:
    """Records the controller's view of each host's stage whenever it changes."""

    def __init__(self, environment: Environment, control_plane: ControlPlane) -> None:
        self._environment = environment
        self._control_plane = control_plane
        self._samples: dict[str, JsonObject] = {}
        self.status: JsonObject | None = None

    async def sample_forever(self) -> None:
        interval_s = max(0.2, len(self._environment.fleet.hosts) / 1000)
        while True:
            try:
                await self.sample_status(2)
            except LabError:
                self.status = None  # Scenarios take the control plane down on purpose.
            await asyncio.sleep(interval_s)

    async def sample_status(self, timeout_s: float) -> JsonObject:
        status = self.status = await self._control_plane.get_status(timeout_s)
        time_ns = self._environment.get_time_ns()
        managed_hosts = [host for host in status["hosts"]
                         if host["is_managed"] and host["name"] in self._environment.fleet.hosts]
        for index, host in enumerate(managed_hosts):
            sample = {"host": host["name"], "assigned": host["assigned_stage"],
                      "epoch": host["epoch"], **self._get_confirmation(host)}
            # The first host is always recorded, which gives the checker the time of every poll.
            if index == 0 or sample != self._samples.get(host["name"]):
                self._samples[host["name"]] = sample
                self._environment.add_record("stage_sample", time_ns, **sample)
        return status

    def _get_confirmation(self, host: JsonObject) -> JsonObject:
        """The status names the confirmed stage only while it is the assigned one."""
        if host["is_confirmed"]:
            return {"confirmed": host["confirmed_stage"], "confirmed_epoch": host["epoch"]}
        previous = self._samples.get(host["name"], {})
        if previous.get("confirmed_epoch") == host["confirmed_epoch"]:
            return {key: previous[key] for key in ("confirmed", "confirmed_epoch")}
        is_descending = host["assigned_stage"] == host["lowest_stage"]
        return {"confirmed": host["highest_stage" if is_descending else "lowest_stage"]}
