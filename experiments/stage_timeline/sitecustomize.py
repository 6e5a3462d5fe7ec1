"""Python imports this at start-up. In a worker it logs every run of the layers, and every batch of rows."""

import json
import os
import socket
import sys
import time
from pathlib import Path


def install():
    from relay.backend.layers import LayerRange
    from relay.ring.messages import Batch
    from relay.ring.scheduling.token_budget import TokenBudget
    from relay.worker.engine import Engine

    path = Path(os.environ["STAGE_TIMELINE"], f"{socket.gethostname()}-{os.getpid()}.jsonl")
    file, run, deliver, on_step = path.open("a", 1), LayerRange.run, Engine.deliver, TokenBudget.on_step

    run_by_layer = LayerRange.run_by_layer

    def log(kind, **fields):
        file.write(json.dumps({"kind": kind, "at_s": time.time(), **fields}) + "\n")

    def log_run(self, rows, began_s, cpu_s, **more):
        sizes = {"layer": self.layers.start, "rows": len(rows.slots), "slot": int(rows.slots.max())}
        log("run", began_s=began_s, cpu_s=time.process_time() - cpu_s, **sizes, **more)

    def logged_run(self, rows, *more):
        began = time.time(), time.process_time()
        outputs = run(self, rows, *more)
        log_run(self, rows, *began)
        return outputs

    def logged_layers(self, rows, x):
        chunk_s, _ = began = time.time(), time.process_time()
        for done in run_by_layer(self, rows, x):
            log_run(self, rows, *began, chunk_s=chunk_s)
            yield done
            began = time.time(), time.process_time()

    def logged_deliver(self, message, source):
        if isinstance(message, Batch) and message.windows:
            log("batch", size=len(message.states), transit_s=time.monotonic() - message.sent_s)
        deliver(self, message, source)

    def logged_step(self, rows, *more):
        costs = [(load.cost.row_s, load.cost.far_slot_s, load.link_row_s) for load in self.loads]
        log("budget", rows=rows, row_s=self.row_s, trip_s=self.trip_s, queue_s=self._queue_s, costs=costs)
        on_step(self, rows, *more)

    LayerRange.run, Engine.deliver, TokenBudget.on_step = logged_run, logged_deliver, logged_step
    LayerRange.run_by_layer = logged_layers


if "worker" in sys.orig_argv:
    install()
