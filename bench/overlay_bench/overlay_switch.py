"""overlayd, with a real controller and etcd."""

import collections
import dataclasses
import json
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from overlay_lab.processes import check_command, run_ip_commands
from overlay_lab.toml_writer import format_table

from . import addressing
from .cases import Setup
from .kernel_switch import add_kernel_networks
from .trial import TAP_QUEUE_LENGTH, UPLINK_INTERFACE, Attachments, Trial

CONTROLLER_PORT = 7400
# The kernel's VXLAN devices keep the standard port on an adopted host.
ADOPTED_RECEIVE_PORT = 14789


@dataclasses.dataclass(frozen=True)
class OverlayFleet:
    """The control plane runs in the trial's first namespace."""

    trial: Trial
    controller_address: str

    @property
    def credentials(self) -> Path:
        return self.trial.directory / "credentials"

    async def start_control_plane(self, inventory: str, host_names: Sequence[str]) -> None:
        trial = self.trial
        await trial.run_program(trial.get_program("overlayctl"), "credentials", self.credentials,
                                "--host", ",".join(host_names))
        await trial.start_service("etcd", [
            "etcd", "--data-dir", trial.directory / "etcd", "--heartbeat-interval", "20",
            "--election-timeout", "100"])
        await trial.start_service("controller", [
            trial.get_program("overlay-controller"), "--listen", f"0.0.0.0:{CONTROLLER_PORT}",
            "--credentials", self.credentials / "controller"])
        inventory_path = trial.directory / "inventory.toml"
        inventory_path.write_text(inventory)
        await self.run_overlayctl("apply", inventory_path, "--accept-mtu-reduction")

    async def run_overlayctl(self, *arguments: str | Path) -> None:
        await self.trial.run_program(self.trial.get_program("overlayctl"), "--credentials",
                                     self.credentials / "operator", *arguments)

    async def take_over_host(self, name: str, namespace: str) -> None:
        await check_command([
            self.trial.get_program("overlay-adopt"), "take-over", "--host", name,
            "--controller", f"{self.controller_address}:{CONTROLLER_PORT}",
            "--credentials", self.credentials / "operator",
            "--runtime-directory", self.trial.directory / name], namespace)

    async def switch_hosts(self, names: Sequence[str], stage: str = "switched") -> None:
        await self.run_overlayctl("stage", stage, "--hosts", ",".join(names), "--wait",
                                  "--accept-mtu-reduction")

    async def hand_over_host(self, name: str, namespace: str) -> None:
        trial = self.trial
        [old_process] = (process for process in trial.processes if process.name == name)
        old_process.is_exit_expected = True
        await trial.start_service(f"{name}-new", [
            trial.get_program("overlayd"), "--config", trial.directory / f"{name}.toml",
            "--handover"], namespace)
        await old_process.wait_for_exit()

    async def start_host(self, name: str, namespace: str, settings: Mapping[str, Any],
                         uplink: Mapping[str, Any]) -> None:
        directory = self.trial.directory
        credentials = self.credentials / "hosts" / name
        config_path = directory / f"{name}.toml"
        config_path.write_text(
            format_table({"name": name, "control_key_file": credentials / "control.key",
                          "state_directory": directory / f"{name}-state",
                          "runtime_directory": directory / name, **settings})
            + format_table({"endpoints": [f"{self.controller_address}:{CONTROLLER_PORT}"],
                            "ca_file": credentials / "ca.pem",
                            "certificate_file": credentials / "certificate.pem",
                            "key_file": credentials / "key.pem"}, "[controller]")
            + format_table(uplink, "[uplink]"))
        await self.trial.start_service(
            name, [self.trial.get_program("overlayd"), "--config", config_path], namespace)


async def read_counters(trial: Trial) -> dict[str, float]:
    """Returns the nonzero counters of all hosts, summed, under names that begin with `total_`."""
    totals: collections.Counter[str] = collections.Counter()
    for path in trial.directory.glob("host*.toml"):
        status = await trial.run_program(trial.get_program("overlayd"), "--config", path,
                                         "status", "--json")
        totals.update(json.loads(status)["counters"])
    return {f"total_{name}": count for name, count in totals.items() if count}


def get_port_settings(setup: Setup, vm: int) -> dict[str, str | None]:
    return {"port": setup.port, "interface": None if setup.port == "vhost-user" else f"vm{vm}"}


def get_udp_uplink(setup: Setup) -> dict[str, Any]:
    return {"type": "udp",
            "vxlan_receive_port": ADOPTED_RECEIVE_PORT if setup.port == "adopted" else None}


def _get_rule_keys(setup: Setup) -> dict[str, Any]:
    if not setup.has_rules:
        return {}
    source_tag, destination_tag = addressing.TAGS
    return {"default": "deny", "stateful": True,
            "rules": [{"source_tag": source_tag, "destination_tag": destination_tag,
                       "protocol": "udp", "ports": [port], "action": "allow"}
                      for port in addressing.SERVICE_PORTS]}


def _format_inventory(trial: Trial) -> str:
    setup = trial.setup
    tables = [format_table({"name": "host", "address": addressing.HOST_ADDRESS,
                            "managed": setup.port != "adopted"}, "[[host]]")]
    tables += [format_table({"name": f"peer{peer}", "address": addressing.get_peer_address(peer)},
                            "[[host]]") for peer in range(setup.peer_count)]
    for vm in range(setup.vm_count):
        shared = {"network": f"n{vm}", "tags": addressing.TAGS}
        tables.append(format_table({"name": f"n{vm}", "vni": addressing.FIRST_VNI + vm,
                                    "loss_repair": setup.has_loss_repair or None,
                                    **_get_rule_keys(setup)}, "[[network]]"))
        tables.append(format_table(
            {"name": f"vm{vm}", "host": "host", "mac": addressing.get_local_mac(vm), **shared,
             **get_port_settings(setup, vm)}, "[[vm]]"))
        tables += [format_table({"name": f"vm{vm}-{peer}", "host": f"peer{peer}", **shared,
                                 "mac": addressing.get_remote_mac(peer)}, "[[vm]]")
                   for peer in range(setup.peer_count)]
    return "".join(tables)


async def _create_uplink(trial: Trial) -> tuple[dict[str, Any], list[str]]:
    """Returns overlayd's [uplink] table and the generator's attachments."""
    kind = trial.setup.uplink
    ethernet = {"type": kind, "next_hop_mac": addressing.GATEWAY_MAC}
    if kind == "vhost-user":
        paths = [trial.directory / f"uplink{index}" for index in range(trial.setup.worker_count)]
        return {**ethernet, "socket_paths": paths}, [f"vhost-user:{path}" for path in paths]
    attachment = await trial.create_tap_uplink()
    await trial.add_underlay_routes(UPLINK_INTERFACE)
    if kind == "udp":
        return get_udp_uplink(trial.setup), [attachment]
    return {**ethernet, "interface": UPLINK_INTERFACE}, [attachment]


async def start_overlayd(trial: Trial) -> Attachments:
    setup = trial.setup
    fleet = OverlayFleet(trial, "127.0.0.1")
    uplink, uplink_attachments = await _create_uplink(trial)
    await fleet.start_control_plane(_format_inventory(trial), ["host"])
    await fleet.start_host("host", trial.namespace,
                           {"address": addressing.HOST_ADDRESS, "workers": setup.worker_count,
                            "worker_cpus": trial.switch_cpus}, uplink)
    names = [f"vm{index}" for index in range(setup.vm_count)]
    if setup.port == "adopted":
        guests = await add_kernel_networks(trial)
        await fleet.take_over_host("host", trial.namespace)
    elif setup.port == "tap":
        await run_ip_commands(trial.namespace,
                              [f"link set {name} txqueuelen {TAP_QUEUE_LENGTH}" for name in names])
        guests = [f"packet:{name}" for name in names]
    else:
        guests = [f"vhost-user:{trial.directory}/host/ports/{name}.sock" for name in names]
    if setup.is_mixed:
        await fleet.switch_hosts(["host"])
    key = (fleet.credentials / "hosts" / "host" / "control.key").read_text().split()[-1]
    return Attachments(guests, uplink_attachments, ["--control-key", key])
