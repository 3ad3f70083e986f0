"""Values that the machines of a run share. The first machine relays them as lines of JSON."""

import asyncio
import collections
import json
import time

CLOCK_SAMPLE_COUNT = 40
MAX_LINE_SIZE = 1 << 30


class Machines:
    def __init__(self, addresses, index, port):
        self.addresses = addresses
        self.index = index
        self.port = port
        self.count = max(1, len(addresses))
        self.is_leader = index == 0
        self.clock_offset_ns = 0
        self._writers = []
        self._tasks = []
        self._values = collections.defaultdict(asyncio.Future)

    def get_time_ns(self):
        return time.monotonic_ns() + self.clock_offset_ns

    async def connect(self):
        if self.count == 1:
            return
        if self.is_leader:
            async with await asyncio.start_server(self._add_link, self.addresses[0], self.port,
                                                  limit=MAX_LINE_SIZE):
                while len(self._writers) < self.count - 1:
                    await asyncio.sleep(0.05)
        else:
            while not self._writers:
                try:
                    self._add_link(*await asyncio.open_connection(self.addresses[0], self.port,
                                                                  limit=MAX_LINE_SIZE))
                except OSError:
                    await asyncio.sleep(0.1)
            await self._measure_clock_offset()
        if self.is_leader:
            self.publish("connected", True)
        await self.wait_for_value("connected")

    def _add_link(self, reader, writer):
        self._writers.append(writer)
        self._tasks.append(asyncio.create_task(self._read_link(reader, writer)))

    async def _read_link(self, reader, writer):
        while line := await reader.readline():
            key, value, is_relayed = json.loads(line)
            if self.is_leader and key.startswith("clock/"):
                writer.write(json.dumps([key, time.monotonic_ns(), False]).encode() + b"\n")
                continue
            self._values[key].set_result(value)
            if self.is_leader and is_relayed:
                for other in self._writers:
                    if other is not writer:
                        other.write(line)

    def _send(self, key, value, is_relayed):
        for writer in self._writers:
            writer.write(json.dumps([key, value, is_relayed]).encode() + b"\n")

    async def _measure_clock_offset(self):
        samples = []
        for index in range(CLOCK_SAMPLE_COUNT):
            start_ns = time.monotonic_ns()
            self._send(f"clock/{index}", None, False)
            leader_ns = await self.wait_for_value(f"clock/{index}")
            end_ns = time.monotonic_ns()
            samples.append((end_ns - start_ns, leader_ns - (start_ns + end_ns) // 2))
        self.clock_offset_ns = min(samples)[1]

    def publish(self, key, value, is_relayed=True):
        """Each `key` is used once. Without `is_relayed`, only the first machine gets `value`."""
        self._values[key].set_result(value)
        if is_relayed or not self.is_leader:
            self._send(key, value, is_relayed)

    async def wait_for_value(self, key):
        return await asyncio.shield(self._values[key])

    async def share_result(self, key, machine_index, function):
        """Awaits `function` on one machine, and returns its result on all."""
        if machine_index == self.index:
            self.publish(key, await function())
        return await self.wait_for_value(key)

    async def exchange(self, key, value=None, is_relayed=True):
        """A barrier that returns all machines' values; without `is_relayed`, on the first only."""
        self.publish(f"{key}/{self.index}", value, is_relayed)
        indexes = range(self.count if is_relayed or self.is_leader else 0)
        return [await self.wait_for_value(f"{key}/{index}") for index in indexes]

    async def close(self):
        for writer in self._writers:
            writer.close()
            await writer.wait_closed()
