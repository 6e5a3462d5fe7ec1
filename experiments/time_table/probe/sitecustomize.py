"""Python imports this at start-up. In a worker it logs each span of the computing thread's time to $PROBE.

A line is a span's kind, its start and end, and some counts. The time outside every span is Python's.
"""

import json
import os
import queue
import resource
import sys
import threading
import time
from pathlib import Path

REPLAY_EVERY = 4  # Steps. A step is one compiled call, so attention is timed by running one layer's again.

file, open_spans = None, []


def log(kind, began_s, **counts):
    line = json.dumps({"kind": kind, "began_s": began_s, "ended_s": time.monotonic(), **counts})
    file.write(f"{line}\n".encode())


def spanned(plain, kind, count=lambda *_: {}):
    def timed(*arguments, **named):
        if open_spans or threading.current_thread().name != "engine":  # Such as a draft model's own layers.
            return plain(*arguments, **named)
        began_s, counts = time.monotonic(), count(*arguments)
        open_spans.append(kind)
        try:
            return plain(*arguments, **named)
        finally:
            log(open_spans.pop(), began_s, **counts)

    return timed


def watch_layers():
    import numpy as np

    from relay.backend import layers
    from relay.backend.kernels.self_attention import self_attention

    def count(_weights, step, _scratch, start, stop, _threads):
        sequences, slots = step.rows.sequences.tolist(), step.rows.slots.tolist()
        furthest = dict(sorted(zip(sequences, slots, strict=True)))
        return {"rows": len(slots), "layers": stop - start, "slots": sum(furthest.values()) + len(furthest)}

    forward, replay, steps = spanned(layers.forward, "layers", count), spanned(self_attention, "replay"), [0]

    def forward_and_replay(weights, step, scratch, start, stop, threads):
        forward(weights, step, scratch, start, stop, threads)
        steps[0] += not open_spans
        if open_spans == ["loading"] or (not open_spans and steps[0] % REPLAY_EVERY == 0):
            out = np.empty((len(step.x), weights.mixed_widths[0]), np.float32)
            replay(weights.attention, 0, step.cache, step.rows, step.projected, out, threads)

    layers.forward = forward_and_replay
    layers.LayerRange.sample = spanned(layers.LayerRange.sample, "readout", lambda _, x, __: {"rows": len(x)})


def watch_engine():
    from relay.ring.messages import Batch, Verdicts
    from relay.ring.model_runner import ModelRunner
    from relay.worker.engine import Engine
    from relay.worker.stage_runner import StageRunner

    for method in "draft", "draft_ahead", "absorb":
        setattr(ModelRunner, method, spanned(getattr(ModelRunner, method), "drafter"))
    for method in "_store_pages", "on_disk":
        setattr(StageRunner, method, spanned(getattr(StageRunner, method), "disk"))
    StageRunner.prepare = spanned(StageRunner.prepare, "loading", lambda _, s: {"range": s and [*s.layers]})
    init, deliver = Engine.__init__, Engine.deliver

    def watched_init(self, runner, *arguments, **named):
        def held_rows(_):
            return {"held": runner._first_stage._scheduler.queue.rows if runner._first_stage else 0}

        class Inbox(queue.SimpleQueue):
            get = spanned(queue.SimpleQueue.get, "waiting", held_rows)

        init(self, runner, *arguments, **named)
        self._inbox = Inbox()

    def watched_deliver(self, message, source):
        if isinstance(message, Batch) and message.windows:
            drafts = sum(
                max(w.start + len(w.tokens) - max(w.committed_slots, w.start), 0) for w in message.windows
            )
            log("wire", message.sent_s, drafts=drafts, bytes=len(message.states))
        if isinstance(message, Batch | Verdicts):  # On the loop's thread, which sends and receives.
            usage = resource.getrusage(resource.RUSAGE_SELF)
            disk_bytes = 512 * (usage.ru_inblock + usage.ru_oublock)
            log(
                "usage",
                time.monotonic(),
                loop_s=time.thread_time(),
                cpu_s=time.process_time(),
                disk=disk_bytes,
            )
        deliver(self, message, source)

    Engine.__init__, Engine.deliver = watched_init, watched_deliver


if "worker" in sys.orig_argv and "PROBE" in os.environ:
    file = Path(os.environ["PROBE"], f"{os.getpid()}.jsonl").open("ab", 0)  # noqa: SIM115
    watch_layers()
    watch_engine()
