"""The longest pause of a front's event loop while it loads a model, in a thread or in its helpers' parent.

python -m experiments.cells.loading MODEL
"""

import asyncio
import sys
import time
from pathlib import Path

import uvloop

from relay.front.prompt.served_model import ServedModel
from relay.front.routes import open_preprocessor
from relay.gateway.event_loop import settle_memory, watch_lag
from relay.model.checkpoint import open_checkpoint


async def main(path: Path) -> None:
    digests = open_checkpoint(path).digests()

    def load() -> ServedModel:
        return ServedModel(open_checkpoint(path, digests))

    settle_memory()
    for where in ["process"] * 3 + ["thread"] * 3:
        watching = asyncio.create_task(watch_lag((lags_s := list[float]()).append))
        await asyncio.sleep(0.1)
        began_s = time.monotonic()
        await (open_preprocessor(load).loaded() if where == "process" else asyncio.to_thread(load))
        took_s = time.monotonic() - began_s
        await asyncio.sleep(0.1)
        watching.cancel()
        print(f"in a {where}: {took_s:.2f} s, and the loop was up to {max(lags_s) * 1000:.0f} ms late")


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1])))
