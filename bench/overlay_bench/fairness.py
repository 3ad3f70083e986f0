"""A quiet tenant pings between hosts 0 and 1, while another floods from or to them.

The hosts are namespaces on a kernel bridge, with UDP uplinks, and the guests are namespaces on TAP
ports.
"""

import argparse
import asyncio
import dataclasses
import json
import os
import re
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from overlay_lab import sandbox
from overlay_lab.errors import LabError
from overlay_lab.processes import check_command, run_command, run_ip_commands
from overlay_lab.toml_writer import format_table

from . import addressing
from .cases import Setup
from .overlay_switch import OverlayFleet
from .trial import UPLINK_INTERFACE, Settings, Trial

CONTROLLER_ADDRESS = "10.0.0.254"
PING_INTERVAL_S = 0.002
FIRST_IPERF_PORT = 5201
BROADCASTER = """
import socket
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
for _ in range(100_000_000):
    sender.sendto(bytes(22), ("172.16.0.255", 9))
"""


@dataclasses.dataclass(frozen=True)
class FloodCase:
    name: str
    host_count: int
    sender_hosts: Sequence[int]
    # The first receiver gets the unicast floods.
    receiver_hosts: Sequence[int]
    # Without options for iperf3, the flood is of broadcasts.
    iperf_options: Sequence[str] = ()


CASES = [
    FloodCase("broadcast-30-ports", 2, [0], [1] * 30),
    FloodCase("broadcast-32-hosts", 32, [0], range(1, 32)),
    FloodCase("udp-1-sender", 2, [0], [1], ["--udp", "--bitrate=0"]),
    FloodCase("udp-3-senders", 4, [0, 2, 3], [1], ["--udp", "--bitrate=0", "--length=64"]),
    FloodCase("tcp-3-senders", 4, [0, 2, 3], [1], ["--parallel=4"]),
]


@dataclasses.dataclass(frozen=True)
class Guest:
    index: int
    network: str
    host: int

    @property
    def name(self) -> str:
        return f"vm{self.index}"

    @property
    def address(self) -> str:
        return f"172.16.0.{self.index + 1}"


class FloodTrial:
    def __init__(self, trial: Trial, case: FloodCase) -> None:
        self._trial = trial
        self._case = case
        self._fleet = OverlayFleet(trial, CONTROLLER_ADDRESS)
        placements = [("quiet", 0), ("quiet", 1),
                      *(("noisy", host) for host in (*case.sender_hosts, *case.receiver_hosts))]
        self._guests = [Guest(index, *placement) for index, placement in enumerate(placements)]
        self._senders = self._guests[2:2 + len(case.sender_hosts)]
        self._receivers = self._guests[2 + len(case.sender_hosts):]

    def _get_namespace(self, role: str) -> str:
        return f"{self._trial.name}-{role}"

    def _format_inventory(self) -> str:
        tables = [format_table({"name": name, "vni": addressing.FIRST_VNI + index}, "[[network]]")
                  for index, name in enumerate(("quiet", "noisy"))]
        tables += [format_table({"name": f"h{host}", "address": f"10.0.0.{host + 1}"}, "[[host]]")
                   for host in range(self._case.host_count)]
        tables += [format_table({"name": guest.name, "network": guest.network, "port": "tap",
                                 "host": f"h{guest.host}", "interface": guest.name,
                                 "mac": addressing.get_local_mac(guest.index)}, "[[vm]]")
                   for guest in self._guests]
        return "".join(tables)

    async def _start_host(self, host: int) -> None:
        name, mtu = f"h{host}", addressing.UNDERLAY_MTU
        namespace = await self._trial.create_namespace(name)
        await run_ip_commands(self._trial.namespace, [
            f"link add {name} mtu {mtu} master underlay up type veth "
            f"peer {UPLINK_INTERFACE} mtu {mtu} netns {namespace}"])
        await run_ip_commands(namespace, [
            f"link set {UPLINK_INTERFACE} up",
            f"address add 10.0.0.{host + 1}/24 dev {UPLINK_INTERFACE}"])
        await self._fleet.start_host(name, namespace, {"address": f"10.0.0.{host + 1}"},
                                     {"type": "udp"})

    async def _start_guest(self, guest: Guest) -> None:
        namespace = await self._trial.create_namespace(guest.name)
        await run_ip_commands(self._get_namespace(f"h{guest.host}"),
                              [f"link set {guest.name} netns {namespace}"])
        await run_ip_commands(namespace, [
            f"link set {guest.name} address {addressing.get_local_mac(guest.index)} "
            "addrgenmode none", f"link set {guest.name} up",
            f"address add {guest.address}/24 broadcast + dev {guest.name}"])

    async def start_fleet(self) -> None:
        await run_ip_commands(self._trial.namespace, [
            "link add underlay address 02:00:0a:00:00:fe up type bridge",
            f"address add {CONTROLLER_ADDRESS}/24 dev underlay"])
        hosts = range(self._case.host_count)
        await self._fleet.start_control_plane(self._format_inventory(),
                                              [f"h{host}" for host in hosts])
        await asyncio.gather(*map(self._start_host, hosts))
        await asyncio.gather(*map(self._start_guest, self._guests))
        await self._fleet.run_overlayctl("stage", "expanded", "--all", "--wait")
        for index in range(len(self._senders) if self._case.iperf_options else 0):
            await self._trial.start_tool(
                f"iperf{index}", ["iperf3", "--server", "--forceflush", "--port",
                                  str(FIRST_IPERF_PORT + index)],
                self._get_namespace(self._receivers[0].name))

    async def _measure_ping(self, seconds: float) -> dict[str, float]:
        count = round(seconds / PING_INTERVAL_S)
        result = await run_command(
            ["ping", "-n", f"-c{count}", f"-i{PING_INTERVAL_S}", "-W2", self._guests[1].address],
            self._get_namespace(self._guests[0].name))
        times = sorted(map(float, re.findall(r"time=([0-9.]+) ms", result.stdout)))
        if not times:
            raise LabError(f"the quiet tenant got no reply: {result.stdout[-200:]}{result.stderr}")
        return {"lost": count - len(times), "p50_ms": times[len(times) // 2],
                "p99_ms": times[len(times) * 99 // 100], "max_ms": times[-1]}

    async def _measure_stage_change(self) -> float:
        """Returns the seconds that a switch and its rollback take."""
        start_time = time.monotonic()
        await self._fleet.run_overlayctl("stage", "switched", "--all", "--wait",
                                         "--accept-mtu-reduction")
        await self._fleet.run_overlayctl("rollback", "expanded", "--wait")
        return round(time.monotonic() - start_time, 2)

    async def _run_flood(self, index: int) -> None:
        command = [sys.executable, "-c", BROADCASTER]
        if self._case.iperf_options:
            command = ["iperf3", "--client", self._receivers[0].address, "--time=120",
                       f"--port={FIRST_IPERF_PORT + index}", *self._case.iperf_options]
        await check_command(command, self._get_namespace(self._senders[index].name))
        raise LabError("the flood ended before the measurement")

    async def _count_received_bytes(self) -> int:
        receiver = self._receivers[0]
        link = await check_command(["ip", "-json", "-stats", "link", "show", receiver.name],
                                   self._get_namespace(receiver.name))
        return int(json.loads(link)[0]["stats64"]["rx"]["bytes"])

    async def measure_flood(self) -> dict[str, float]:
        """The flood begins after the ping, so that its onset is measured too."""
        seconds = self._trial.settings.seconds
        await self._measure_ping(0.1)
        row = {f"idle_{key}": value for key, value in (await self._measure_ping(1)).items()}
        row["idle_stage_s"] = await self._measure_stage_change()
        ping = asyncio.create_task(self._measure_ping(seconds))
        await asyncio.sleep(0.05)
        start_time, start_bytes = time.monotonic(), await self._count_received_bytes()
        floods = [asyncio.create_task(self._run_flood(index))
                  for index in range(len(self._senders))]
        try:
            row.update(await ping)
            byte_count = await self._count_received_bytes() - start_bytes
            row["flood_mbit_s"] = round(byte_count * 8e-6 / (time.monotonic() - start_time), 1)
            row["stage_s"] = await self._measure_stage_change()
            for flood in floods:
                if flood.done():
                    flood.result()
        finally:
            for flood in floods:
                flood.cancel()
        return row


async def _run_case(settings: Settings, case: FloodCase) -> dict[str, float]:
    async with Trial(settings, Setup(), 0) as trial:
        flood_trial = FloodTrial(trial, case)
        await flood_trial.start_fleet()
        return await flood_trial.measure_flood()


def _run_cases(arguments: argparse.Namespace) -> int:
    has_error = False
    for case in CASES:
        if case.name not in (arguments.case or [case.name]):
            continue
        for bin_directory in arguments.bin_directory * arguments.repeats:
            settings = Settings(bin_directory, None, sorted(os.sched_getaffinity(0)), False, False,
                                arguments.seconds, 0, None, None, False)
            try:
                row = asyncio.run(_run_case(settings, case))
                text = " ".join(f"{key}={value}" for key, value in row.items())
            except LabError as error:
                has_error = True
                text = f"error: {error}"
            print(f"{case.name} {bin_directory}: {text}", flush=True)
    return int(has_error)


def main(root_directory: Path) -> int:
    parser = argparse.ArgumentParser(prog="bench/fairness", description=__doc__,
                                     epilog="It needs root.")
    parser.add_argument("--case", action="append", choices=[case.name for case in CASES],
                        help="run only this case; may be repeated")
    parser.add_argument("--bin-directory", type=lambda text: Path(text).resolve(), action="append",
                        help="the build to measure (build/bin); several take turns")
    parser.add_argument("--repeats", type=int, default=1, help="runs of each build (%(default)s)")
    parser.add_argument("--seconds", type=float, default=4, help="length of the ping (%(default)s)")
    arguments = parser.parse_args()
    arguments.bin_directory = arguments.bin_directory or [root_directory / "build" / "bin"]
    try:
        return sandbox.run_in_sandbox(lambda: _run_cases(arguments))
    except (LabError, PermissionError) as error:
        print(f"bench/fairness: error: {error}", file=sys.stderr)
        return 1
