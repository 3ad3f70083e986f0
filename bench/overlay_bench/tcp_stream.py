"""Measures one iperf3 stream between guests on two hosts that a veth pair joins."""

import dataclasses
import json

from overlay_lab.processes import run_ip_commands
from overlay_lab.toml_writer import format_table

from . import addressing
from .kernel_switch import add_kernel_network
from .overlay_switch import OverlayFleet
from .trial import TAP_QUEUE_LENGTH, UPLINK_INTERFACE, Measurement, Trial

GUEST_INTERFACE = "guest"


@dataclasses.dataclass(frozen=True)
class Side:
    name: str
    host_namespace: str
    guest_namespace: str
    host_address: str
    guest_address: str
    guest_mac: str


async def _create_sides(trial: Trial) -> list[Side]:
    namespaces = [trial.namespace, await trial.create_namespace("host1")]
    await run_ip_commands(trial.namespace, [
        f"link add {UPLINK_INTERFACE} type veth peer {UPLINK_INTERFACE} netns {namespaces[1]}"])
    sides = [Side(f"host{index}", namespace, await trial.create_namespace(f"guest{index}"),
                  f"10.0.0.{index + 1}", f"172.16.0.{index + 1}", addressing.get_local_mac(index))
             for index, namespace in enumerate(namespaces)]
    for side in sides:
        await run_ip_commands(side.host_namespace, [
            f"link set {UPLINK_INTERFACE} mtu {addressing.UNDERLAY_MTU} up",
            f"address add {side.host_address}/24 dev {UPLINK_INTERFACE}"])
    return sides


async def _start_overlay_hosts(trial: Trial, sides: list[Side]) -> None:
    tables = [format_table({"name": "n", "vni": addressing.FIRST_VNI}, "[[network]]")]
    for side in sides:
        tables.append(format_table({"name": side.name, "address": side.host_address}, "[[host]]"))
        tables.append(format_table({"name": f"vm-{side.name}", "network": "n", "host": side.name,
                                    "mac": side.guest_mac, "port": "tap",
                                    "interface": GUEST_INTERFACE}, "[[vm]]"))
    fleet = OverlayFleet(trial)
    await fleet.start_control_plane("".join(tables), [side.name for side in sides])
    for side in sides:
        await fleet.start_host(side.name, side.host_namespace, {"address": side.host_address},
                               {"type": "udp"}, sides[0].host_address)


async def _start_kernel_hosts(trial: Trial, sides: list[Side]) -> None:
    """overlayd holds a guest's TAP descriptor itself. Here a relay does, as QEMU would."""
    for side, other in zip(sides, reversed(sides)):
        tap = await add_kernel_network(side.host_namespace, 0, side.host_address, side.guest_mac,
                                       {other.guest_mac: other.host_address})
        await trial.start_tool(f"relay-{side.name}",
                               [trial.get_program("bench-tap-relay"), tap, GUEST_INTERFACE],
                               side.host_namespace)


async def measure_tcp_stream(trial: Trial) -> Measurement:
    """A frame is one MSS of payload. The guests' CPU time counts too: it includes softirq work."""
    sides = await _create_sides(trial)
    is_ours = trial.setup.switch == "overlayd"
    await (_start_overlay_hosts if is_ours else _start_kernel_hosts)(trial, sides)
    for side, other in zip(sides, reversed(sides)):
        await run_ip_commands(side.host_namespace,
                              [f"link set {GUEST_INTERFACE} netns {side.guest_namespace}"])
        await run_ip_commands(side.guest_namespace, [
            f"link set {GUEST_INTERFACE} address {side.guest_mac} txqueuelen {TAP_QUEUE_LENGTH} up",
            f"address add {side.guest_address}/24 dev {GUEST_INTERFACE}",
            f"neighbor add {other.guest_address} lladdr {other.guest_mac} dev {GUEST_INTERFACE}"])
    await trial.start_tool("iperf3", ["iperf3", "--server", "--forceflush"],
                           sides[1].guest_namespace)
    start_cpu_seconds = trial.read_cpu_seconds()
    result = json.loads(await trial.run_profiled(
        "ip", "netns", "exec", sides[0].guest_namespace, "iperf3", "--json", "--client",
        sides[1].guest_address, "--time", str(max(1, round(trial.settings.seconds)))))
    received = result["end"]["sum_received"]
    core_count = ((trial.read_cpu_seconds() - start_cpu_seconds) / received["seconds"]
                  + result["end"]["cpu_utilization_percent"]["host_total"] / 100)
    fps = 2 * received["bits_per_second"] / 8 / result["start"]["tcp_mss_default"]
    return Measurement(fps, core_count, {"bits_per_second": received["bits_per_second"],
                                         "retransmits": result["end"]["sum_sent"]["retransmits"]})
