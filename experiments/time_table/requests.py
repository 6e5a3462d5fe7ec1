"""A proxy that notes when each streamed request was sent, and when its tokens came."""

import asyncio
import math
import re
import time
from contextlib import closing, suppress
from dataclasses import dataclass, field

from relay.system.processes import LOOPBACK


@dataclass
class Request:
    sent_s: float
    prompt_tokens: int = 0
    tokens_s: list[float] = field(default_factory=list)
    ended_s: float = math.inf

    def reached_s(self, tokens: int) -> float:
        """When it had this many tokens, or its end."""
        return self.tokens_s[tokens - 1] if len(self.tokens_s) >= tokens else self.ended_s


def _count(name: bytes, line: bytes) -> int:
    return sum(len(ids.split(b",")) for ids in re.findall(rb'"%b": ?\[([^\]]+)\]' % name, line))


async def record(port: int, load: list[str]) -> list[Request]:
    """Runs `load` with the proxy's URL added. It must use a connection a request, and `return_token_ids`."""
    requests = []

    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        requests.append(request := Request(time.monotonic()))
        front_reader, front_writer = await asyncio.open_connection(LOOPBACK, port, limit=2**20)

        async def upward() -> None:
            with closing(front_writer), suppress(OSError):
                while data := await reader.read(2**16):
                    front_writer.write(data)

        async def downward() -> None:
            with closing(writer), suppress(OSError):
                while (line := await front_reader.readline()) and not writer.is_closing():
                    writer.write(line)
                    request.prompt_tokens += _count(b"prompt_token_ids", line)
                    request.tokens_s += [time.monotonic()] * _count(b"token_ids", line)
                    if line.startswith(b"data: [DONE]"):
                        request.ended_s = time.monotonic()

        with suppress(asyncio.CancelledError):
            await asyncio.gather(upward(), downward())

    with closing(await asyncio.start_server(carry, LOOPBACK, 0)) as proxy:
        url = f"http://{LOOPBACK}:{proxy.sockets[0].getsockname()[1]}"
        await (await asyncio.create_subprocess_exec(*load, url)).wait()
    return requests
