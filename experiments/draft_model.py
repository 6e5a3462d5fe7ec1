"""How often is a draft model's first choice right, with the n-gram hint's boost fixed or learned?

    python -m experiments.draft_model

The toy writes fresh text, and a draft model is asked for each token in turn: the toy's sibling, which copies
poorly, and the toy itself, which stands for one that needs no help. It counts, and times nothing.
"""

import numpy as np

from relay.backend.interface import Draw, Sampling
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import TOY, Checkpoint, open_checkpoint
from relay.model.draft_model import DraftModel
from relay.speculation.drafters.draft_model import TrainedDrafter
from relay.speculation.interface import Hints, Path
from relay.speculation.prompt_lookup.ngram import hints_along
from relay.testbed.traffic.synthetic import find_workload

STREAMS, TOKENS = 16, 300
Sample = tuple[list[int], Sampling]  # A prompt with the output after it.


def write_samples(toy: Checkpoint) -> list[Sample]:
    model, tokenizer, samples = whole_model(toy), toy.tokenizer(), []
    for request in find_workload("steady", 5, STREAMS, TOKENS):
        prompt = tokenizer.encode(request.prompt).ids
        sampling = Sampling(request.seed, request.temperature, request.top_p)
        samples.append((prompt + decode(model, prompt, sampling, TOKENS), sampling))
    return samples


def hit_rate(drafter: DraftModel, samples: list[Sample], fixed_boost: float | None) -> float:
    texts, hits = [tokens[:-TOKENS] for tokens, _ in samples], 0
    hints = [hints_along(np.array(tokens, np.int32)) for tokens, _ in samples]
    for _ in range(TOKENS):
        if fixed_boost is not None:
            drafter.boost.logits = fixed_boost
        hinted, lengths = np.array([np.take(h, len(t) - 1, 1) for h, t in zip(hints, texts, strict=True)]).T
        draws = [Draw(sampling, len(text)) for text, (_, sampling) in zip(texts, samples, strict=True)]
        asked = Hints(hinted, lengths, lambda: [Path(text, ()) for text in texts])
        drafts = drafter.draft(None, hinted, None, asked, draws).tokens[:, 0]
        for text, (tokens, _), draft in zip(texts, samples, drafts, strict=True):
            text.append(tokens[len(text)])
            hits += draft == text[-1]
    return hits / (len(samples) * TOKENS)


def main() -> None:
    toy = open_checkpoint()
    samples = write_samples(toy)
    for draft in (open_checkpoint(TOY / "sibling"), toy):
        for boost in (0.0, 0.8, 1.6, None):
            drafter = TrainedDrafter(DraftModel(draft), toy, capacity_pages=4096)
            rate = hit_rate(drafter, samples, boost)
            name = f"learned, ending at {drafter.boost.logits:.2f}" if boost is None else boost
            print(f"{draft.name}, boost {name}: {rate:.3f}")


if __name__ == "__main__":
    main()
