"""Record a model's answers to the tuning questions, and each sibling's drafts along them.

    python -m experiments.siblings.record TRACES MODEL 135M=SIBLING 360M=SIBLING

It prints each sibling's hit rate, having read the whole prompt, or only its last 32 or 16 tokens.
"""

import sys
from pathlib import Path

import msgspec
import numpy as np

from experiments.siblings.prompts import CHAT, MAX_TOKENS, TEMPERATURE, TEXTS, questions
from relay.backend.cores import cores
from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.model.draft_model import open_draft_model
from relay.speculation import interface
from relay.speculation.drafters.draft_model import TrainedDrafter
from relay.speculation.prompt_lookup.ngram import hints_along
from relay.testbed.traffic.workload import Request

SLOTS = 256  # For each request.


def rows_of(handle: int, start: int, stop: int) -> Rows:
    slots = np.arange(start, stop, dtype=np.int32)
    return Rows(np.full_like(slots, handle), slots, np.ones_like(slots))


def answer(model: Checkpoint, kind: str) -> list[tuple[Request, list[int]]]:
    """Each request, with its prompt and its answer. An answer ends where the model ends it."""
    asked, tokenizer = questions(kind, for_tuning=True), model.tokenizer()
    layers = LayerRange(model, range(model.config.layers), len(asked) * SLOTS)
    texts = [tokenizer.encode(CHAT.format(each.words)).ids for each in asked]
    handles = [layers.open(SLOTS, [])[0] for _ in asked]
    for done in range(MAX_TOKENS):
        unread = [text[-1:] if done else text for text in texts]
        spans = zip(handles, texts, unread, strict=True)
        rows = Rows(*np.hstack([rows_of(at, len(text) - len(new), len(text)) for at, text, new in spans]))
        states = layers.run(rows, layers.embed(np.concatenate(unread, dtype=np.int32)))
        draws = [Draw(Sampling(q.seed, TEMPERATURE), len(text)) for q, text in zip(asked, texts, strict=True)]
        tokens, _ = layers.sample(states[np.cumsum([*map(len, unread)]) - 1], draws)
        texts = [[*text, token] for text, token in zip(texts, tokens, strict=True)]
    answered = []
    for (words, seed), text in zip(asked, texts, strict=True):
        ends = (at + 1 for at, token in enumerate(text[-MAX_TOKENS:]) if token in model.config.end_of_text)
        count = next(ends, MAX_TOKENS)
        request = Request(f"siblings-{seed}-{kind}", 0, str(seed), words, count, TEMPERATURE, 1, seed)
        answered.append((request, text[: len(text) - MAX_TOKENS + count]))
    return answered


def drafts_along(drafter: TrainedDrafter, request: Request, text: np.ndarray, lead_in: int) -> tuple:
    network, count = drafter._network, request.max_tokens
    read = text[max(len(text) - count - lead_in, 0) : -1].copy()
    read[0], (handle, _) = text[0], network.layers.open(SLOTS, [])
    states = network.run(rows_of(handle, 0, len(read)), read, None)
    network.layers.close(handle)
    hinted, lengths = (each[-count - 1 : -1] for each in hints_along(text))
    draws = [Draw(request.sampling, position) for position in range(len(text) - count, len(text))]
    return drafter._read_out(states[-count:], hinted, lengths, [interface.Path((), ())] * count, draws)


def main(folder: Path, path: Path, siblings: dict[str, str]) -> None:
    set_threads(cores())
    model = open_checkpoint(path)
    for kind in TEXTS:
        answered = [(request, np.array(text, np.int32)) for request, text in answer(model, kind)]
        requests = np.frombuffer(msgspec.json.encode([request for request, _ in answered]), np.uint8)
        for name, sibling in siblings.items():
            for lead_in in (16, 32, SLOTS):
                drafter = TrainedDrafter(open_draft_model(Path(sibling), model), model, SLOTS)
                arrays, hits = {}, []
                for at, (request, text) in enumerate(answered):
                    tokens, claims = drafts_along(drafter, request, text, lead_in)
                    arrays |= {f"{at}.text": text, f"{at}.tokens": tokens, f"{at}.probabilities": claims}
                    hits += (tokens[:, 0] == text[-len(tokens) :]).tolist()
                print(f"{kind}, {name}, reading at most {lead_in} of the prompt: {np.mean(hits):.3f}")
            np.savez(folder / f"{kind}-{name}.npz", requests=requests, **arrays)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), dict(each.split("=") for each in sys.argv[3:]))
