"""Client of the JSON-lines control sockets of overlay-fabric and overlay-traffic."""

import asyncio
import collections
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .errors import LabError

MAX_LINE_BYTES = 1 << 28

JsonObject = dict[str, Any]


class JsonSocket:
    """Commands may overlap: replies come in order. Lines with an `event` key go to a callback."""

    def __init__(self, name: str,
                 handle_event: Callable[[JsonObject], None] = lambda event: None) -> None:
        self._name = name
        self._handle_event = handle_event
        self._replies: collections.deque[asyncio.Future[JsonObject]] = collections.deque()

    async def connect(self, path: Path) -> None:
        reader, self._writer = await asyncio.open_unix_connection(str(path), limit=MAX_LINE_BYTES)
        self._reader_task = asyncio.create_task(self._read_lines(reader))

    async def _read_lines(self, reader: asyncio.StreamReader) -> None:
        async for line in reader:
            message = json.loads(line)
            if "event" in message:
                self._handle_event(message)
            elif not (reply := self._replies.popleft()).cancelled():
                reply.set_result(message)

    async def send_command(self, command: str, **arguments: Any) -> JsonObject:
        reply: asyncio.Future[JsonObject] = asyncio.get_running_loop().create_future()
        self._replies.append(reply)
        self._writer.write(json.dumps({"command": command, **arguments}).encode() + b"\n")
        awaited: list[asyncio.Future[Any]] = [reply, self._reader_task]
        await asyncio.wait(awaited, return_when=asyncio.FIRST_COMPLETED)
        if not reply.done():
            await asyncio.sleep(0.2)  # The supervisor's report of the exit has the cause.
            raise LabError(f"{self._name} closed its control socket during '{command}'")
        if not reply.result()["ok"]:
            raise LabError(f"{self._name} refused '{command}': {reply.result()['error']}")
        return reply.result()
