"""A model's head or small sibling drafts with no flag, unless the operator declines."""

import io
from concurrent.futures import Future
from pathlib import Path

import pytest
from huggingface_hub import constants
from rich.console import Console

from relay.agent.serve.plan import must_keep_its_spec
from relay.agent.specs import draft_choice
from relay.agent.specs.draft_choice import fetch_sibling, with_draft_model
from relay.backend.interface import PAGE_SLOTS
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.roster import Roster
from relay.control.planner.footprint import footprint_of
from relay.model import relatives
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.model.draft_model import usable_draft_model
from relay.model.relatives import Published, relative_beside
from relay.options import NO_DRAFT_MODEL, ServingOptions
from relay.speculation.drafters.distilled.file import default_path
from relay.system.terminal import Terminal
from tests.model.hub_server import REPOSITORY, Hub
from tests.speculation.heads import write_pair
from tools.random_model import write_random_checkpoint


@pytest.fixture
def model(tmp_path: Path) -> Checkpoint:
    return open_checkpoint(write_random_checkpoint(tmp_path / "models/Meta-Llama-3.1-8B", layers=24))


def beside(model: Checkpoint, name: str, layers: int = 1, **shape: int) -> Path:
    return write_random_checkpoint(model.path.parent / name, layers=layers, **shape)


def chosen(
    model: Checkpoint, *more, stages=4, must_keep_its_spec=False, **options
) -> tuple[Path | None, str]:
    """The draft model that the nodes would open, and what the operator is told."""
    terminal, said = Terminal(), io.StringIO()
    terminal.console = Console(file=said, width=1000)
    serving = with_draft_model(
        ServingOptions(**options), model, stages, terminal, *more, must_keep_its_spec=must_keep_its_spec
    )
    draft = usable_draft_model(serving, model, pytest.fail)
    return draft and draft.checkpoint.path, said.getvalue()


def test_the_smallest_sibling_with_the_same_tokens_is_taken_and_named(model):
    beside(model, "Llama-3.2-3B", layers=4)
    beside(model, "Llama-2-0.1B", vocabulary=32)
    beside(model, "Qwen3-0.6B")
    (model.path.parent / "Llama-3.2-0.5B.gguf").write_bytes(b"GGUF, half downloaded")
    sibling = beside(model, "llama-3.2-1b-instruct", layers=2)

    path, said = chosen(model)

    assert path == sibling and str(sibling) in said and "--draft-model none" in said


def test_with_only_a_large_relative_the_flag_that_would_help_is_named(model):
    beside(model, "Llama-3.2-3B", layers=9)

    path, said = chosen(model)

    assert path is None and "--draft-model meta-llama/Llama-3.2-1B-Instruct" in said


@pytest.mark.parametrize(("name", "is_taken"), [("EAGLE3-Qwen3-8B", True), ("Qwen3-14B_eagle3", False)])
def test_a_head_is_taken_only_if_it_is_named_for_this_size(tmp_path, name, is_taken):
    model, head = write_pair("eagle3", tmp_path)
    head = head.rename(tmp_path / name)

    assert relative_beside(open_checkpoint(model.rename(tmp_path / "Qwen3-8B"))) == (
        head if is_taken else None
    )


@pytest.mark.parametrize("options", [{"draft_model": NO_DRAFT_MODEL}, {"speculation": "off"}, {"stages": 1}])
def test_none_is_taken_where_it_is_declined_or_could_not_draft(model, options):
    beside(model, "Llama-3.2-1B")

    assert chosen(model, **options) == (None, "")


def test_a_models_own_head_can_be_declined(tmp_path):
    model = open_checkpoint(write_pair("mtp", tmp_path)[0])

    assert (chosen(model)[0], chosen(model, draft_model=NO_DRAFT_MODEL)[0]) == (model.path, None)


def test_a_drafter_that_was_distilled_for_the_model_is_kept(model):
    beside(model, "Llama-3.2-1B")
    default_path(model).touch()

    assert chosen(model)[0] is None


def test_a_new_sibling_does_not_make_a_reboot_end_other_gateways_streams(model):
    sibling = beside(model, "Llama-3.2-1B")

    path, said = chosen(model, [str(model.path)], must_keep_its_spec=True)

    assert path is None and f"--draft-model {sibling}" in said
    assert chosen(model, [str(model.path), str(sibling)], must_keep_its_spec=True)[0] == sibling


@pytest.mark.parametrize("is_from_serve", [True, False])
def test_nor_undo_a_change_that_was_made_by_command(is_from_serve):
    pool = Pool(Phase.OPEN, 1, "", ("m",), is_from_serve=is_from_serve)

    assert must_keep_its_spec(Roster(catalog=Catalog({pool.id: pool}))) != is_from_serve


@pytest.mark.parametrize("memory_mb", range(420, 700, 40))
def test_one_that_was_found_never_shortens_the_context(tmp_path, memory_mb):
    model = open_checkpoint(write_random_checkpoint(tmp_path / "m-8b", layers=16, context=200_000))
    serving = ServingOptions(draft_model=beside(model, "m-1b", layers=3), draft_choice="found")

    def context(draft) -> int:
        pages = footprint_of(model, 2, draft_model=draft).pages_in(memory_mb * 10**6, range(8))
        return min(pages * PAGE_SLOTS, model.config.context)

    assert context(usable_draft_model(serving, model, pytest.fail)) >= context(None)


@pytest.fixture
def pinned(hub: Hub, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    """The commit of a sibling on the Hub, which has had another since."""
    files = write_random_checkpoint(tmp_path / "published", layers=1).iterdir()
    commit = hub.publish({file.name: file.read_bytes() for file in files})
    hub.publish({"config.json": b"{}", "model.safetensors": b""})
    monkeypatch.setattr(relatives, "PUBLISHED", (Published("big", REPOSITORY, commit),))
    return commit


def test_a_model_from_the_hub_gets_its_publishers_sibling_at_the_pinned_commit(model, pinned):
    path, _ = chosen(model, (), fetch_sibling("someone/Big", ServingOptions(), 4))

    assert path and path.name == pinned


@pytest.mark.usefixtures("pinned")
def test_nothing_is_fetched_for_a_file_or_another_publisher_or_offline(model, hub, monkeypatch):
    for name in (str(beside(model, "big")), "another/Big"):
        assert fetch_sibling(name, ServingOptions(), 4) is None
    assert fetch_sibling("someone/Big", ServingOptions(draft_model=NO_DRAFT_MODEL), 4) is None
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)

    path, said = chosen(model, (), fetch_sibling("someone/Big", ServingOptions(), 4))

    assert (path, hub.downloads) == (None, []) and "--draft-model" in said


def test_serving_does_not_wait_for_a_slow_fetch(model, monkeypatch):
    monkeypatch.setattr(draft_choice, "PATIENCE_S", 0)

    path, said = chosen(model, (), Future())

    assert path is None and "background" in said
