"""Records when the kernel drops packets that a host does not read in time."""

import asyncio
from pathlib import Path

from . import sandbox
from .environment import Environment

MIN_INTERVAL_S = 0.1
HOSTS_PER_SECOND = 200
NETWORK_STATISTICS = Path("/proc/thread-self/net")


def read_overflow_count(host_name: str) -> int:
    """Returns the kernel's count of packets that found a UDP socket or an AF_XDP ring full."""
    with sandbox.enter_namespace(host_name):
        devices, protocols = ((NETWORK_STATISTICS / name).read_text().splitlines()
                              for name in ("dev", "snmp"))
    _, _bytes, _packets, _errors, device_drops, *_ = next(
        line.split() for line in devices if line.lstrip().startswith("eth0:"))
    udp_names, udp_counts = (line.split() for line in protocols if line.startswith("Udp:"))
    return int(device_drops) + int(udp_counts[udp_names.index("RcvbufErrors")])


async def record_overflows_forever(environment: Environment, host_names: list[str]) -> None:
    interval_s = max(MIN_INTERVAL_S, len(host_names) / HOSTS_PER_SECOND)

    async def watch_host(index: int, name: str) -> None:
        await asyncio.sleep(interval_s * index / len(host_names))
        previous_ns, previous_count = environment.get_time_ns(), read_overflow_count(name)
        while True:
            await asyncio.sleep(interval_s)
            time_ns, count = environment.get_time_ns(), read_overflow_count(name)
            if count > previous_count:
                environment.add_record("receive_overflow", previous_ns, host=name,
                                       end_ns=environment.get_time_ns(),
                                       packet_count=count - previous_count)
            previous_ns, previous_count = time_ns, count

    await asyncio.gather(*(watch_host(*item) for item in enumerate(host_names)))
