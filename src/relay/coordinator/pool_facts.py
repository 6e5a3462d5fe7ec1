"""What a coordinator must know of a pool's model: its fingerprint, its limits, and what it asks of machines.

Finding that out parses a tokenizer and compiles kernels, which would hold the interpreter for seconds. So a
coordinator has it done by a process of its own, which is this module's `__main__`.
"""

import asyncio
import sys
from pathlib import Path

import msgspec
from msgspec import Struct

from relay.backend.interface import pages_for
from relay.cluster.joining.replica import Replica
from relay.control.fingerprint import with_arithmetic, workers_share
from relay.control.planner.footprint import footprint_of
from relay.control.planner.settings import MOST_PAGES, Settings
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint
from relay.model.draft_model import usable_draft_model
from relay.speculation.drafters.distilled.file import fitted_layers
from relay.system.processes import PYTHON


class PoolFacts(Struct, frozen=True):
    name: str
    fingerprint: str
    context: int
    vocabulary: int
    planning: Settings  # With the default timing.


async def find_facts(record: Path) -> PoolFacts:
    """Raises UserError."""
    pipe = asyncio.subprocess.PIPE
    helper = await asyncio.create_subprocess_exec(*PYTHON, "-m", __name__, record, stdout=pipe, stderr=pipe)
    try:
        output, errors = await helper.communicate()
    finally:
        if helper.returncode is None:
            helper.kill()
    if helper.returncode:
        raise UserError(
            errors.decode(errors="replace").strip().rpartition("\n")[2] or "its helper was killed"
        )
    return msgspec.json.decode(output.splitlines()[-1], type=PoolFacts)


def planning_for(replica: Replica, checkpoint: Checkpoint, fingerprint: str = "") -> Settings:
    config, serving, layout = checkpoint.config, replica.serving, replica.spec.layout
    speculating = serving.speculation != "off"
    draft = usable_draft_model(
        serving, checkpoint, lambda _: None
    )  # Workers tell of one that is passed over.
    fitted = fitted_layers(checkpoint, serving.drafter) if speculating and not draft else None
    return Settings(
        layers=config.layers,
        fingerprint=fingerprint,
        stages=layout.stages,
        rings=layout.rings,
        standby=serving.standby,
        sites=layout.sites,
        capacity_pages=min(pages_for(serving.kv_cache_tokens or 0) or MOST_PAGES, MOST_PAGES),
        context_pages=pages_for(config.context),
        footprint=footprint_of(
            checkpoint, layout.stages, speculating=speculating, draft_model=draft, is_distilled=bool(fitted)
        ),
        first_stage_layers=fitted,
    )


def _facts_of(replica: Replica) -> PoolFacts:
    from relay.gateway.model_fingerprint import fingerprint_of

    serving = replica.serving
    checkpoint, context = (
        replica.open().quantized(serving.quantize, serving.kv_cache_dtype),
        serving.max_model_len,
    )
    of_fronts = fingerprint_of(checkpoint, serving.chat_template, context, serving.override_generation_config)
    fingerprint, config = with_arithmetic(of_fronts, checkpoint), checkpoint.config
    planning = planning_for(replica, checkpoint, workers_share(fingerprint))
    name = replica.names(checkpoint)[0]
    return PoolFacts(name, fingerprint, context or config.context, config.vocabulary, planning)


if __name__ == "__main__":
    sys.stdout.buffer.write(b"\n" + msgspec.json.encode(_facts_of(Replica.load(Path(sys.argv[1])))))
