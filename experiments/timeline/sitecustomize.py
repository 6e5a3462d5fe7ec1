"""Python imports this at start-up. In a worker it times the main calls, and saves the times in a file."""

import gc
import json
import os
import sys
import threading
import time
from pathlib import Path

TRACED_S = 34  # From the first rows on. The workload's requests have arrived by 20 s, and few have ended.
events = []  # Name, start, end, and a detail.


def trace(owner, method, name, detail=lambda arguments, result: None):
    original = getattr(owner, method)

    def traced(*arguments):
        began_s = time.monotonic()
        result = original(*arguments)
        events.append((name, began_s, time.monotonic(), detail(arguments, result)))
        return result

    setattr(owner, method, traced)


def serial_of(messages):
    return next((message.serial for message in messages if hasattr(message, "cleared")), None)


def on_collection(phase, _, began_s=[0.0]):  # noqa: B006
    if phase == "start":
        began_s[0] = time.monotonic()
    else:
        events.append(("garbage", began_s[0], time.monotonic(), None))


def save():
    while not any(name == "layers" for name, *_ in events[-100:]):
        time.sleep(0.2)
    time.sleep(TRACED_S)
    site = next(each.removeprefix("--site=") for each in sys.orig_argv if each.startswith("--site="))
    Path(os.environ["TIMELINE"], f"{site}.json").write_text(json.dumps(events[:]))


def install():
    from relay.ring import first_stage, later_stages, model_runner, scheduler, stage_cache
    from relay.transport.udp import UdpSocket
    from relay.worker import dispatcher, engine, stage_runner
    from relay.worker.modelled_cost import ModelledCost

    for stage in (first_stage.FirstStage, later_stages.MiddleStage, later_stages.LastStage):
        trace(stage, "step", "step", lambda arguments, step: step and arguments[1])
        trace(stage, "finish", "finish", lambda arguments, sent: (sent[0].message.serial, arguments[1]))
    trace(ModelledCost, "least_times", "modelled", lambda _, least: least)
    trace(scheduler.Scheduler, "schedule", "schedule")
    trace(stage_cache.StageCache, "run", "layers")
    trace(model_runner.ModelRunner, "draft", "drafter")
    trace(stage_runner.StageRunner, "receive", "receive")
    trace(UdpSocket, "read", "read")
    trace(engine.Engine, "deliver", "deliver", lambda arguments, _: serial_of(arguments[1:2]))
    trace(
        dispatcher.Dispatcher,
        "perform",
        "send",
        lambda given, _: serial_of(getattr(e, "message", e) for e in given[1]),
    )
    gc.callbacks.append(on_collection)
    threading.Thread(target=save, daemon=True).start()


if "worker" in sys.orig_argv:
    install()
