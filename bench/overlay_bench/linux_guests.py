"""TCP streams and pings between Linux guests on two hosts, which a veth pair joins."""

import asyncio
import dataclasses
import json
import re
import statistics
from pathlib import Path

from overlay_lab import sandbox
from overlay_lab.errors import LabError
from overlay_lab.processes import check_command, run_ip_commands
from overlay_lab.toml_writer import format_table

from . import addressing
from .kernel_switch import add_kernel_network, configure_firewall
from .overlay_switch import OverlayFleet, get_port_settings, get_udp_uplink
from .trial import TAP_QUEUE_LENGTH, UPLINK_INTERFACE, Measurement, Trial

PING_INTERVAL_S = 0.02
STALL_RATE_BITS_PER_SECOND = 10e9
STALL_TIMEOUT_S = 60
# The stream runs for this long before and after each step of an event.
STALL_MARGIN_S = 1


@dataclasses.dataclass(frozen=True)
class Host:
    """Its VM with index `vm` is on network `vm`."""

    index: int
    namespace: str
    guest_namespaces: list[str]

    @property
    def name(self) -> str:
        return f"host{self.index}"

    @property
    def address(self) -> str:
        return f"10.0.0.{self.index + 1}"

    @property
    def guest_address(self) -> str:
        return f"172.16.0.{self.index + 1}"

    @property
    def guest_mac(self) -> str:
        return addressing.get_local_mac(self.index)


async def _create_hosts(trial: Trial) -> list[Host]:
    namespaces = [trial.namespace, await trial.create_namespace("host1")]
    await run_ip_commands(trial.namespace, [
        f"link add {UPLINK_INTERFACE} type veth peer {UPLINK_INTERFACE} netns {namespaces[1]}"])
    hosts = [Host(index, namespace, [await trial.create_namespace(f"guest{index}-{vm}")
                                     for vm in range(trial.setup.vm_count)])
             for index, namespace in enumerate(namespaces)]
    for host in hosts:
        await run_ip_commands(host.namespace, [
            f"link set {UPLINK_INTERFACE} mtu {addressing.UNDERLAY_MTU} up",
            f"address add {host.address}/24 dev {UPLINK_INTERFACE}"])
        if trial.setup.has_wire_uplink:
            await check_command(["ethtool", "-K", UPLINK_INTERFACE, "tx", "off", "gro", "on"],
                                host.namespace)
    return hosts


async def _start_daemons(trial: Trial, hosts: list[Host]) -> OverlayFleet:
    setup = trial.setup
    tables = [format_table({"name": host.name, "address": host.address,
                            "managed": setup.port != "adopted"}, "[[host]]") for host in hosts]
    for vm in range(setup.vm_count):
        tables.append(format_table({"name": f"n{vm}", "vni": addressing.FIRST_VNI + vm},
                                   "[[network]]"))
        tables += [format_table({"name": f"{host.name}-vm{vm}", "network": f"n{vm}",
                                 "host": host.name, "mac": host.guest_mac, "tags": addressing.TAGS,
                                 **get_port_settings(setup, vm)}, "[[vm]]") for host in hosts]
    fleet = OverlayFleet(trial, hosts[0].address)
    await fleet.start_control_plane("".join(tables), [host.name for host in hosts])
    uplink = get_udp_uplink(setup)
    if setup.uplink == "af-xdp":
        uplink = {"type": "af-xdp", "interface": UPLINK_INTERFACE}
        for host in hosts:
            # XDP would see unfinished checksums.
            await check_command(["ethtool", "-K", UPLINK_INTERFACE, "tx", "off"], host.namespace)
    for host in hosts:
        await fleet.start_host(host.name, host.namespace, {"address": host.address}, uplink)
    return fleet


def _get_host_time_path(trial: Trial, host: Host, vm: int) -> Path:
    return trial.directory / f"{host.name}-vm{vm}.time"


async def _start_guest(trial: Trial, host: Host, other: Host, vm: int) -> None:
    """A `tap` port's device is the guest's own. Other ports have a relay, where QEMU would be."""
    setup, interface = trial.setup, f"vm{vm}"
    if setup.switch == "kernel" or setup.port != "tap":
        port: list[str | Path] = ["--tap", interface]
        if setup.port == "vhost-user":
            port = ["--vhost-user", trial.directory / host.name / f"ports/{host.name}-vm{vm}.sock"]
        if not setup.counts_guest_time:
            port += ["--host-time", _get_host_time_path(trial, host, vm)]
        interface = f"guest{vm}"
        await trial.start_tool(f"relay-{host.name}-{vm}",
                               [trial.get_tool("bench-guest-relay"), interface, *port],
                               host.namespace)
    namespace = host.guest_namespaces[vm]
    await run_ip_commands(host.namespace, [f"link set {interface} netns {namespace}"])
    await run_ip_commands(namespace, [
        f"link set {interface} address {host.guest_mac} txqueuelen {TAP_QUEUE_LENGTH} up",
        f"address add {host.guest_address}/24 dev {interface}",
        f"neighbor add {other.guest_address} lladdr {other.guest_mac} dev {interface}"])


async def _start_fleet(trial: Trial) -> tuple[list[Host], OverlayFleet | None]:
    setup = trial.setup
    hosts = await _create_hosts(trial)
    guests = [(host, other, vm) for host, other in zip(hosts, reversed(hosts))
              for vm in range(setup.vm_count)]
    if setup.switch == "kernel" or setup.port == "adopted":
        for host in hosts:
            await configure_firewall(host.namespace, setup.has_firewall)
        for host, other, vm in guests:
            await add_kernel_network(host.namespace, vm, host.address, host.guest_mac,
                                     {other.guest_mac: other.address})
    fleet = await _start_daemons(trial, hosts) if setup.switch == "overlayd" else None
    for guest in guests:
        await _start_guest(trial, *guest)
    if fleet is not None and setup.port == "adopted" and setup.event != "adoption":
        for host in hosts:
            await fleet.take_over_host(host.name, host.namespace)
    if fleet is not None and setup.is_mixed:
        await fleet.switch_hosts([host.name for host in hosts])
    for namespace in hosts[0].guest_namespaces:
        await check_command(["ping", "-c", "3", "-i", "0.05", "-s", "1472", "-w", "10",
                             hosts[1].guest_address], namespace)
    return hosts, fleet


def _read_cpu_seconds(trial: Trial) -> float:
    if trial.setup.counts_guest_time:
        return trial.read_cpu_seconds()
    return trial.read_cpu_seconds(excluded_prefix="relay-") + sum(
        int.from_bytes(path.read_bytes(), "little") / 1e9
        for path in trial.directory.glob("*.time"))


async def _run_streams(trial: Trial, sender: Host, receiver: Host, *options: str | Path
                       ) -> dict[str, float]:
    """Each pair of VMs has one stream."""
    streams = [word for pair in zip(sender.guest_namespaces, receiver.guest_namespaces)
               for word in ("--stream", *(str(sandbox.get_namespace_path(name)) for name in pair),
                            receiver.guest_address)]
    result: dict[str, float] = json.loads(
        await trial.run_profiled(trial.get_tool("bench-tcp-streams"), *streams, *options))
    if result["intact_bytes"] != result["sent_bytes"]:
        raise LabError(f"{result['intact_bytes']:.0f} of {result['sent_bytes']:.0f} bytes "
                       "arrived intact")
    return result


async def measure_tcp_streams(trial: Trial) -> Measurement:
    """A frame is one MSS of payload."""
    (sender, receiver), _ = await _start_fleet(trial)
    start_cpu_seconds = _read_cpu_seconds(trial)
    result = await _run_streams(trial, sender, receiver, "--seconds", str(trial.settings.seconds))
    cpu_seconds = _read_cpu_seconds(trial) - start_cpu_seconds
    if trial.setup.counts_guest_time:
        cpu_seconds += result["cpu_seconds"]
    bytes_per_second = result["intact_bytes"] / result["seconds"]
    return Measurement(2 * bytes_per_second / result["segment_size"],
                       cpu_seconds / result["seconds"],
                       {"bits_per_second": 8 * bytes_per_second,
                        "retransmits": result["retransmits"]})


async def measure_round_trip(trial: Trial) -> Measurement:
    """The rate is the reciprocal of the median round trip, so that a higher ratio is better."""
    (sender, receiver), _ = await _start_fleet(trial)
    count = round(trial.settings.seconds / PING_INTERVAL_S)
    output = await check_command(["ping", "-c", str(count), "-i", str(PING_INTERVAL_S),
                                  receiver.guest_address], sender.guest_namespaces[0])
    times_ms = [float(text) for text in re.findall(r"time=([0-9.]+) ms$", output, re.MULTILINE)]
    if len(times_ms) != count or "wrong data" in output:
        raise LabError(f"{len(times_ms)} of {count} echo replies arrived, or one was corrupt")
    round_trip_ms = statistics.median(times_ms)
    return Measurement(1000 / round_trip_ms, 1, {"round_trip_ms": round_trip_ms})


async def _run_event(trial: Trial, hosts: list[Host], fleet: OverlayFleet | None) -> None:
    """The kernel has no event, so its run shows the machine's own stalls."""
    for host, stage in zip(hosts, ("switched", "legacy")):
        await asyncio.sleep(STALL_MARGIN_S)
        if fleet is None:
            await asyncio.sleep(STALL_MARGIN_S)
        elif trial.setup.event == "switch":
            await fleet.switch_hosts([member.name for member in hosts], stage)
        elif trial.setup.event == "adoption":
            await fleet.take_over_host(host.name, host.namespace)
        else:
            await fleet.hand_over_host(host.name, host.namespace)
    await asyncio.sleep(STALL_MARGIN_S)


async def measure_stall(trial: Trial) -> Measurement:
    """The rate is the reciprocal of the longest time in which a bulk stream delivered nothing."""
    hosts, fleet = await _start_fleet(trial)
    sender, receiver = hosts
    stop_path = trial.directory / "stop"
    streams = asyncio.create_task(_run_streams(
        trial, sender, receiver, "--seconds", str(STALL_TIMEOUT_S), "--stop-file", stop_path,
        "--bits-per-second", str(STALL_RATE_BITS_PER_SECOND)))
    try:
        await _run_event(trial, hosts, fleet)
    finally:
        stop_path.touch()
        result = await streams
    if result["seconds"] >= STALL_TIMEOUT_S:
        raise LabError(f"the event or the stream did not end within {STALL_TIMEOUT_S} s")
    counters = json.loads(await check_command(
        ["nstat", "--json", "--ignore", "--noupdate", "--zeros"], sender.guest_namespaces[0]))
    return Measurement(1 / result["longest_stall_s"], 1, {
        "longest_stall_ms": 1000 * result["longest_stall_s"],
        "retransmission_timeouts": counters["kernel"]["TcpExtTCPTimeouts"],
        "retransmits": result["retransmits"],
        "bits_per_second": 8 * result["intact_bytes"] / result["seconds"]})
