"""Chooses the draft model of `relay serve` and `relay up`: the one named, or else a relative of the model."""

import threading
from collections.abc import Collection
from concurrent.futures import Future
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

from relay.agent.host.preflight import find_draft_model, hub_id_of, may_draft
from relay.model.checkpoint import TOY, Checkpoint, CheckpointError
from relay.model.draft_model import open_draft_model
from relay.model.relatives import published_sibling, relative_beside
from relay.options import NO_DRAFT_MODEL, ServingOptions
from relay.speculation.drafters.distilled.file import default_path
from relay.system.terminal import Terminal

PATIENCE_S = 10.0  # For a sibling that is still being fetched when the model is ready.

Serving = TypeVar("Serving", bound=ServingOptions)


def fetch_sibling(model: str, serving: ServingOptions, stages: int) -> Future[Path] | None:
    """In the background, if the model is named by a Hub id and its own publisher has a pinned sibling."""
    if not (_is_ours_to_choose(serving, stages) and (found := hub_id_of(model))):
        return None
    from relay.model.hub import HubId, fetch_from_hub

    publisher, _, name = found.repository.partition("/")
    sibling = published_sibling(name)
    if not (sibling and sibling.revision and sibling.repository.startswith(f"{publisher}/")):
        return None
    fetched = Future[Path]()

    def fetch() -> None:
        try:
            fetched.set_result(fetch_from_hub(HubId(sibling.repository, revision=sibling.revision)))
        except CheckpointError as error:
            fetched.set_exception(error)

    threading.Thread(target=fetch, name="sibling", daemon=True).start()
    return fetched


def with_draft_model(
    serving: Serving,
    checkpoint: Checkpoint,
    stages: int,
    terminal: Terminal,
    served: Collection[str] = (),
    fetched: Future[Path] | None = None,
    *,
    must_keep_its_spec: bool = False,
    is_repeated: bool = False,
) -> Serving:
    """`served` and `is_repeated` are as for `find_model`."""
    if serving.draft_model == NO_DRAFT_MODEL:
        return replace(serving, draft_model=None, draft_choice="declined")
    if serving.draft_model:
        return replace(
            serving,
            draft_model=find_draft_model(serving.draft_model, terminal, served, is_repeated=is_repeated),
        )
    has_its_own = checkpoint.has_head or checkpoint.path == TOY or default_path(checkpoint).exists()
    if has_its_own or not _is_ours_to_choose(serving, stages):
        return serving
    path = _awaited(fetched, checkpoint, terminal) if fetched else relative_beside(checkpoint)
    if path and must_keep_its_spec and str(checkpoint.path) in served and str(path) not in served:
        terminal.say(f"For more speed, at the cost of one restart of every machine: --draft-model {path}")
    elif path:
        terminal.say(f"Drafting with {path}, which changes no token. To decline: --draft-model none")
        return replace(serving, draft_model=path, draft_choice="found")
    elif not fetched and (sibling := published_sibling(serving.served_model_name or checkpoint.title)):
        terminal.say(f"A small sibling can make it several times as fast: --draft-model {sibling.repository}")
    return serving


def _is_ours_to_choose(serving: ServingOptions, stages: int) -> bool:
    return may_draft(serving, stages) and not (serving.draft_model or serving.drafter or serving.draft_choice)


def _awaited(fetched: Future[Path], checkpoint: Checkpoint, terminal: Terminal) -> Path | None:
    terminal.wait("Fetching a small sibling to draft with")
    try:
        open_draft_model(path := fetched.result(PATIENCE_S), checkpoint)
    except TimeoutError:
        terminal.say("A small sibling is being fetched in the background, to draft from the next start on.")
    except CheckpointError as error:
        terminal.say(f"No sibling drafts, so it will be slower than with --draft-model: {error}")
    else:
        return path
    return None
