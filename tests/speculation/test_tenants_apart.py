"""Nothing that a drafter keeps of one tenant's text shows in another's drafts, or leaves in its pages."""

import numpy as np

from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.backend.shortlist import COMMON_TOKENS, RECENT_TOKENS, Shortlist
from relay.model.checkpoint import open_checkpoint
from relay.options import ServingOptions
from relay.ring.messages import Job
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import read_drafter
from relay.worker.loading import load
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation
from tools.simulator.models import toy_checkpoint

RARE = COMMON_TOKENS + RECENT_TOKENS + 100


def test_a_rare_token_is_listed_only_for_the_tenants_that_brought_it():
    matrix = np.zeros((RARE + 2 * RECENT_TOKENS, 16), np.float32)
    matrix[7], matrix[RARE] = 1, 2
    shortlist = Shortlist("F32", matrix.view(np.uint8), len(matrix), np.arange(RARE - 100, dtype=np.int32))
    tenants, none = np.array([11, 22, 33]), np.zeros(3, np.int32)

    def best() -> list[int]:
        draws = [Draw(Sampling(0, temperature=0), 1)] * 3
        return shortlist.top_k(np.ones((3, 16), np.float32), none, none, draws, 1, tenants)[0][:, 0].tolist()

    shortlist.admit(np.array([RARE, RARE + 1, RARE]), tenants)
    assert best() == [RARE, 7, RARE]
    assert shortlist.lists(none + RARE, tenants).tolist() == [True, False, True]
    shortlist.admit(np.arange(RECENT_TOKENS) + RARE + 2, np.full(RECENT_TOKENS, 22))
    assert best() == [7, 7, 7]


def test_a_sibling_drafts_a_rare_token_only_for_the_tenant_whose_prompt_held_it(tmp_path):
    sizes = {"vocabulary": RARE + 1, "width": 16}
    model = open_checkpoint(write_random_checkpoint(tmp_path / "model", layers=8, **sizes))
    serving = ServingOptions(
        draft_model=write_random_checkpoint(tmp_path / "sibling", seed=1, layers=1, **sizes)
    )
    drafted = []

    def load_and_watch(layers, _):
        loaded = load(model, None, layers, 2048, serving)
        if loaded.drafter:
            draft, loaded.drafter.draft_share = loaded.drafter.draft, 0.01
            loaded.drafter.draft = lambda *given: drafted.append(found := draft(*given)) or found
        return loaded

    sim = Simulation(checkpoint=model, after_loading=load_and_watch)

    def first_draft(tenant: str, prompt: tuple[int, ...]) -> int:
        drafted.clear()
        sim.submit_job(Job(tenant, prompt, 6, Sampling(1, logit_bias=((RARE, 100.0),))))
        sim.finish()
        return drafted[0].tokens[0, 0]

    assert first_draft("victim", (5, RARE, 7)) == RARE
    assert first_draft("snooper", (1, 2, 3)) != RARE
    assert first_draft("victim", (1, 2, 3)) == RARE


def exported_page(*, after_another_tenant: bool) -> bytes:
    file = read_drafter(toy_checkpoint())
    layers = LayerRange(toy_checkpoint(), range(file.label.shape.first_layers), PAGE_SLOTS, for_drafter=True)
    slots = np.arange(PAGE_SLOTS, dtype=np.int32)

    def run(tokens: np.ndarray) -> int:
        sequence, _ = layers.open(PAGE_SLOTS, [])
        rows = Rows(slots * 0 + sequence, slots, slots * 0 + 1)
        DistilledDrafter(file, layers).note(rows, tokens, layers.run(rows, layers.embed(tokens)))
        return sequence

    if after_another_tenant:
        sequence = run(slots + 100)
        layers.cache.slots.drafter_keys[:] = layers.cache.slots.drafter_values[:] = 1  # As if it had drafted.
        layers.close(sequence)
    layers.cache_pages(run(slots), 0, [b"key"])
    return layers.export_pages([b"key"])[1]


def test_a_page_holds_nothing_of_its_last_user():
    assert exported_page(after_another_tenant=True) == exported_page(after_another_tenant=False) != b""
