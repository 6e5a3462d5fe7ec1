"""After any commands, flags, edits, reboots and bad disks, every gateway serves what was confirmed."""

import asyncio
import math
import shutil
from collections import defaultdict
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from random import Random
from typing import Any

import pytest

from relay.cluster.settings import MOST
from relay.errors import UserError
from relay.gateway.errors import ApiError
from tests.agent.operations import Site, full_disks, open_site, write_template

pytestmark = [pytest.mark.long, pytest.mark.untimed]

STEPS = 30
SETTINGS = {  # The default is first.
    "kv_disk_gb": [20.0, 0.0, 5.0, 7.0],
    "speculation": ["adaptive", "off", "fixed:2"],
    "max_queue_s": [300.0, 10.0, 20.0, math.inf],
    "stall_s": [60.0, 30.0, math.inf],
}


class History:
    """It keeps what the documents say must be served. Each step is a method."""

    def __init__(self, site: Site, rng: Random) -> None:
        self.site, self.rng = site, rng
        self.templates = [write_template(site.path / f"{name}.jinja", name) for name in "xy"]
        self.choices = SETTINGS | {
            "model": [*map(site.model, "abcd")],
            "chat_template": [None, *self.templates],
        }
        self.expected: dict[str, Any] = {}
        self.seen, self.overruled = defaultdict[str, set](set), defaultdict[str, set](set)
        site.flags |= {name: values[0] for name, values in self.choices.items()}
        self.reboot()
        self.backups = []
        self.back_up()

    def _expect(self, name: str, value: Any) -> None:
        if name == "model":
            value = value.name
        elif name == "chat_template":
            value = value and value.read_text().partition("{")[0]
        self.expected[name] = MOST if value == math.inf else value

    def _draw(self, choices: dict[str, list]) -> dict[str, Any]:
        names = self.rng.sample(sorted(choices), self.rng.randint(1, 2))
        return {name: self.rng.choice(choices[name]) for name in names}

    def reboot(self) -> None:
        flags = {name: self.site.flags[name] for name in self.choices}
        if flags["model"] not in self.overruled["model"]:  # A new model comes with its template.
            self._expect("chat_template", flags["chat_template"])
        for name, value in flags.items():
            self.seen[name].add(value)
            if value not in self.overruled[name]:
                self._expect(name, value)
        self.site.serve()

    def edit_flags(self) -> None:
        self.site.flags |= self._draw(self.choices)
        self.reboot()

    def edit_template(self) -> None:
        write_template(self.rng.choice(self.templates), str(self.rng.random()))

    def commands(self) -> None:
        """Two at once set different things, so it does not matter which is first."""
        rng, boxes = self.rng, self.site.boxes
        settings, model = (
            self._draw(SETTINGS),
            {x: rng.choice(self.choices[x]) for x in ("model", "chat_template")},
        )
        asked = rng.sample([settings, model], rng.choice([1, 1, 2]))
        calls = [(rng.choice(boxes).set if x is settings else rng.choice(boxes).replace)(**x) for x in asked]
        with full_disks() if (is_full := rng.random() < 0.15) else nullcontext():
            answers = self.site.begin(*calls)
        cancelled = list(self.site.encrypted.catalog.starting) if rng.random() < 0.2 else []
        if cancelled:
            self.site.begin(rng.choice(boxes).cancel())
        held = 0
        for values, answer in zip(asked, answers, strict=True):
            if isinstance(answer, Exception):
                assert isinstance(answer, ApiError) and "nothing has changed" in str(answer), repr(answer)
                is_overtaken = values is settings and len(asked) == 2 and "under way" in str(answer)
                assert is_full or is_overtaken, repr(answer)
                continue
            pool = answer.pool if values is settings else answer
            if not pool or pool.pool in self.site.encrypted.catalog.wanted:
                assert not (pool and pool.pool in cancelled)
                held += 1
                for name, value in values.items():
                    self.overruled[name] = set(self.seen[name])
                    self._expect(name, value)
        assert held or cancelled or is_full, "a command gives way only to another"

    def back_up(self) -> None:
        self.backups.append(([box.back_up() for box in self.site.boxes], dict(self.site.flags)))

    def restore(self) -> None:
        """Any of the gateways, and sometimes the flags too."""
        copies, flags = self.rng.choice(self.backups)
        for box, copy in zip(self.site.boxes, copies, strict=True):
            if self.rng.random() < 0.7:
                box.restore(copy)
        if self.rng.random() < 0.3:
            self.site.flags = dict(flags)
        self.reboot()

    def empty_a_disk(self) -> None:
        (box := self.rng.choice(self.site.boxes)).folder.roster_file.write_bytes(b"")
        if self.rng.random() < 0.5:
            shutil.rmtree(box.folder.specs)
            shutil.rmtree(box.folder.files)
        box.power_on()
        self.reboot()

    def reboot_on_a_full_disk(self) -> None:
        with full_disks(), suppress(UserError):  # It needs room only to serve an edit.
            self.site.start()
        self.reboot()


async def in_turn(work: Callable[..., Any], *args: Any, **options: Any) -> Any:
    """In place of a thread, so that the seed alone says which of two commands is first."""
    await asyncio.sleep(0)
    return work(*args, **options)


@pytest.mark.parametrize("seed", range(40))
def test_every_gateway_serves_the_last_confirmed_state(seed: int, tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(asyncio, "to_thread", in_turn)
    history = History(site := open_site(tmp_path, (1, 3)[seed % 2], monkeypatch), rng := Random(seed))
    steps = {
        history.commands: 5,
        history.edit_flags: 4,
        history.restore: 3,
        history.edit_template: 2,
        history.back_up: 2,
        history.reboot: 1,
        history.empty_a_disk: 1,
        history.reboot_on_a_full_disk: 1,
    }
    for number, step in enumerate(rng.choices(list(steps), list(steps.values()), k=STEPS)):
        step()
        assert site.settle() == history.expected, f"after step {number}, {step.__name__}"
