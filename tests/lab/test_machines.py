"""The exchange between machines, on loopback."""

import asyncio
import socket

from overlay_lab.errors import LabError
from overlay_lab.machines import Machines

ADDRESSES = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def create_group(failures):
    with socket.create_server((ADDRESSES[0], 0)) as listener:
        port = listener.getsockname()[1]
    return [Machines(ADDRESSES, index, port, failures.put_nowait) for index in range(3)]


def run_with_group(function):
    async def run_function():
        failures = asyncio.Queue()
        group = create_group(failures)
        await asyncio.gather(*(machine.connect("digest") for machine in group))
        await asyncio.wait_for(function(group, failures), 60)

    asyncio.run(run_function())


def test_exchange_waits_for_every_machine():
    async def check_exchange(group, _):
        early = [asyncio.create_task(group[index].exchange("key", index)) for index in (0, 1)]
        await asyncio.sleep(0.1)
        assert not any(task.done() for task in early)
        assert await asyncio.gather(*early, group[2].exchange("key", 2)) == [[0, 1, 2]] * 3

    run_with_group(check_exchange)


def test_all_machines_see_the_same_first_announcement():
    async def check_announcement(group, _):
        group[1].announce("event", "one")
        group[2].announce("event", "two")
        assert len({await machine.wait_for_value("event") for machine in group}) == 1

    run_with_group(check_announcement)


def test_clock_offset_of_one_clock_is_within_its_error_bound():
    async def check_offset(group, _):
        offset_ns, error_ns = await group[1].measure_clock_offset("clock")
        assert abs(offset_ns) <= error_ns + 1

    run_with_group(check_offset)


def test_failure_reaches_the_leader():
    async def check_failure(group, failures):
        await group[2].close("h7 exited")
        assert await failures.get() == "127.0.0.3: h7 exited"

    run_with_group(check_failure)


def test_different_scenarios_are_refused():
    async def connect_group():
        return await asyncio.gather(*map(Machines.connect, create_group(asyncio.Queue()), "aab"),
                                    return_exceptions=True)

    for error in asyncio.run(connect_group()):
        assert isinstance(error, LabError) and "127.0.0.3 and 127.0.0.1 differ" in str(error)
