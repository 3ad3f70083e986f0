"""Coordination of the machines that share a scenario.

Every machine runs the same timeline on its own hosts. Machine 0 relays JSON values between them:
barriers, clock readings, fault records and results. Nothing received is executed.
"""

import asyncio
import collections
import json
import socket
import struct
import time
from collections.abc import Callable
from typing import Any

from .errors import LabError

PROTOCOL_VERSION = 1
CONNECT_TIMEOUT_S = 120.0
CLOCK_SAMPLE_COUNT = 50
HEADER = struct.Struct("!I")
TCP_USER_TIMEOUT = 18
UNRESPONSIVE_TIMEOUT_MS = 60_000


class Link:
    """Length-prefixed JSON messages on a TCP connection."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        connection = writer.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10)
        connection.setsockopt(socket.IPPROTO_TCP, TCP_USER_TIMEOUT, UNRESPONSIVE_TIMEOUT_MS)

    def send(self, message: Any) -> None:
        payload = json.dumps(message).encode()
        self._writer.write(HEADER.pack(len(payload)) + payload)

    async def receive(self) -> Any:
        (length,) = HEADER.unpack(await self._reader.readexactly(HEADER.size))
        return json.loads(await self._reader.readexactly(length))

    async def close(self) -> None:
        self._writer.close()
        try:
            await self._writer.wait_closed()
        except OSError:
            return


class Machines:
    """This machine's view of the group. With one machine every exchange completes at once."""

    def __init__(self, addresses: list[str], index: int, port: int,
                 report_failure: Callable[[str], None]) -> None:
        self.addresses = addresses
        self.index = index
        self.port = port
        self.count = max(1, len(addresses))
        self.is_leader = index == 0
        self._report_failure = report_failure
        self._links: dict[int, Link] = {}
        self._readers: list[asyncio.Task[None]] = []
        self._contributions: dict[str, dict[int, Any]] = collections.defaultdict(dict)
        self._values: dict[str, asyncio.Future[Any]] = collections.defaultdict(asyncio.Future)
        self._is_closing = False
        self.has_lost_machine = False

    async def connect(self, run_digest: str) -> None:
        """Joins the group. `run_digest` identifies the scenario, the seed and the options."""
        if self.count == 1:
            return
        hello = {"version": PROTOCOL_VERSION, "digest": run_digest, "index": self.index}
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await (self._accept_machines() if self.is_leader else self._join_leader(hello))
        except TimeoutError as error:
            expected = range(1, self.count) if self.is_leader else [0]
            missing = [self.addresses[index] for index in expected if index not in self._links]
            raise LabError(f"no connection with {', '.join(missing)} on port {self.port} within "
                           f"{CONNECT_TIMEOUT_S:.0f} s") from error
        self._readers = [asyncio.create_task(self._read_link(index)) for index in self._links]
        hellos = await self.exchange("hello", hello)
        for address, other in zip(self.addresses, hellos):
            if {**other, "index": 0} != hellos[0]:
                raise LabError(f"{address} and {self.addresses[0]} differ in the scenario file, "
                               "the seed, the options or the version of overlay-lab")

    async def _accept_machines(self) -> None:
        is_complete = asyncio.Event()

        async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            link = Link(reader, writer)
            try:
                index = (await link.receive())["index"]
            except (OSError, EOFError, ValueError, LookupError, TypeError):
                index = None
            if index not in range(1, self.count) or index in self._links:
                await link.close()
                return
            self._links[index] = link
            if len(self._links) == self.count - 1:
                is_complete.set()

        async with await asyncio.start_server(accept, self.addresses[0], self.port):
            await is_complete.wait()

    async def _join_leader(self, hello: dict[str, Any]) -> None:
        while not self._links:
            try:
                self._links[0] = Link(*await asyncio.open_connection(self.addresses[0], self.port))
            except OSError:
                await asyncio.sleep(0.1)
        self._links[0].send(hello)

    async def _read_link(self, index: int) -> None:
        try:
            while True:
                self._handle_message(index, await self._links[index].receive())
        except (OSError, EOFError):
            self.has_lost_machine = True
            if not self._is_closing:
                self._report_failure(f"the connection with {self.addresses[index]} was lost")

    def _handle_message(self, sender: int, message: dict[str, Any]) -> None:
        key, value = message.get("key", ""), message["value"]
        match message["type"]:
            case "failure":
                self.has_lost_machine = True
                self._report_failure(str(value))
            case "clock_request":
                self._links[sender].send(
                    {"type": "result", "key": key, "value": time.monotonic_ns()})
            case "result":
                self._values[key].set_result(value)
            case "announcement" if not self._values[key].done():
                self._publish_result(key, value)
            case "exchange" | "collect":
                received = self._contributions[key]
                received[sender] = value
                if len(received) == self.count:
                    del self._contributions[key]
                    values = [received[index] for index in range(self.count)]
                    if message["type"] == "exchange":
                        self._publish_result(key, values)
                    else:
                        self._values[key].set_result(values)

    def _publish_result(self, key: str, value: Any) -> None:
        for link in self._links.values():
            link.send({"type": "result", "key": key, "value": value})
        self._values[key].set_result(value)

    def _send_to_leader(self, message_type: str, key: str, value: Any) -> None:
        message = {"type": message_type, "key": key, "value": value}
        if self.is_leader:
            self._handle_message(0, message)
        else:
            self._links[0].send(message)

    async def wait_for_value(self, key: str) -> Any:
        return await asyncio.shield(self._values[key])

    async def exchange(self, key: str, value: Any = None) -> list[Any]:
        """A barrier that returns every machine's `value`. Each `key` is used once."""
        self._send_to_leader("exchange", key, value)
        return list(await self.wait_for_value(key))

    async def collect(self, key: str, value: Any) -> list[Any]:
        """Returns every machine's `value` on the leader, and at once an empty list elsewhere."""
        self._send_to_leader("collect", key, value)
        return list(await self.wait_for_value(key)) if self.is_leader else []

    def announce(self, key: str, value: Any) -> None:
        """Completes wait_for_value(key) on every machine. The first announcement wins."""
        self._send_to_leader("announcement", key, value)

    async def measure_clock_offset(self, key: str) -> tuple[int, int]:
        """Returns the leader's clock minus this machine's, and a bound on its error, in ns."""
        if self.is_leader:
            return 0, 0
        samples = []
        for number in range(CLOCK_SAMPLE_COUNT):
            start_ns = time.monotonic_ns()
            self._send_to_leader("clock_request", f"{key}/{number}", None)
            leader_ns = await self.wait_for_value(f"{key}/{number}")
            end_ns = time.monotonic_ns()
            samples.append(((end_ns - start_ns) // 2, leader_ns - (start_ns + end_ns) // 2))
        error_ns, offset_ns = min(samples)
        return offset_ns, error_ns

    def prefix_address(self, message: str) -> str:
        return f"{self.addresses[self.index]}: {message}" if self.count > 1 else message

    def expect_close(self) -> None:
        self._is_closing = True

    async def close(self, failure: str | None) -> None:
        """Leaves the group, and passes on the `failure` that ended the run."""
        self.expect_close()
        for link in self._links.values():
            if failure is not None:
                link.send({"type": "failure", "value": self.prefix_address(failure)})
            await link.close()
