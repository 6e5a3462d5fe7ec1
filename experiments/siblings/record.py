"""Record a model's answers to the tuning questions, and each sibling's drafts along them.

    python -m experiments.siblings.record TRACES MODEL 135M=SIBLING 360M=SIBLING

It prints each sibling's hit rate, having read the whole prompt, or only its last 32 or 16 tokens.
"""

import sys
from pathlib import Path

import msgspec
import numpy as np

from experiments.siblings.prompts import CHAT, MAX_TOKENS, TEMPERATURE, TEXTS, Question, questions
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


def answer(
    model: Checkpoint, kind: str, asked: list[Question], max_tokens: int = MAX_TOKENS, slots: int = SLOTS
) -> list[tuple[Request, np.ndarray]]:
    """Each request, with its prompt and its answer. An answer ends where the model ends it."""
    tokenizer = model.tokenizer()
    layers = LayerRange(model, range(model.config.layers), len(asked) * slots)
    texts = [tokenizer.encode(CHAT.format(each.words)).ids for each in asked]
    handles = [layers.open(slots, [])[0] for _ in asked]
    for done in range(max_tokens):
        unread = [text[-1:] if done else text for text in texts]
        spans = zip(handles, texts, unread, strict=True)
        rows = Rows(*np.hstack([rows_of(at, len(text) - len(new), len(text)) for at, text, new in spans]))
        states = layers.run(rows, layers.embed(np.concatenate(unread, dtype=np.int32)))
        draws = [Draw(Sampling(q.seed, TEMPERATURE), len(text)) for q, text in zip(asked, texts, strict=True)]
        tokens, _ = layers.sample(states[np.cumsum([*map(len, unread)]) - 1], draws)
        texts = [[*text, token] for text, token in zip(texts, tokens, strict=True)]
    answered = []
    for (words, seed), text in zip(asked, texts, strict=True):
        ends = (at + 1 for at, token in enumerate(text[-max_tokens:]) if token in model.config.end_of_text)
        count = next(ends, max_tokens)
        request = Request(f"siblings-{seed}-{kind}", 0, str(seed), words, count, TEMPERATURE, 1, seed)
        answered.append((request, np.array(text[: len(text) - max_tokens + count], np.int32)))
    return answered


def drafts_along(
    drafter: TrainedDrafter, request: Request, text: np.ndarray, lead_in: int, stride: int = SLOTS
) -> tuple:
    """The sibling starts again, with a new lead-in, after each `stride` tokens."""
    network, count, states = drafter._network, request.max_tokens, []
    for start in range(len(text) - count - 1, len(text) - 1, stride):
        stop = min(start + stride, len(text) - 1)
        read = text[max(start + 1 - lead_in, 0) : stop].copy()
        read[0], (handle, _) = text[0], network.layers.open(len(read), [])
        states += list(network.run(rows_of(handle, 0, len(read)), read, None)[start - stop :])
        network.layers.close(handle)
    hinted, lengths = (each[-count - 1 : -1] for each in hints_along(text))
    draws = [Draw(request.sampling, position) for position in range(len(text) - count, len(text))]
    return drafter._read_out(np.array(states), hinted, lengths, [interface.Path((), ())] * count, draws)


def save(path: Path, answered: list[tuple[Request, np.ndarray]], drafts: list[tuple]) -> float:
    """Returns the hit rate."""
    arrays, hits = {}, []
    for at, ((_, text), (tokens, claims)) in enumerate(zip(answered, drafts, strict=True)):
        arrays |= {f"{at}.text": text, f"{at}.tokens": tokens, f"{at}.probabilities": claims}
        hits += (tokens[:, 0] == text[-len(tokens) :]).tolist()
    requests = msgspec.json.encode([request for request, _ in answered])
    np.savez(path, requests=np.frombuffer(requests, np.uint8), **arrays)
    return float(np.mean(hits))


def main(folder: Path, path: Path, siblings: dict[str, str]) -> None:
    set_threads(cores())
    model = open_checkpoint(path)
    for kind in TEXTS:
        answered = answer(model, kind, questions(kind, for_tuning=True))
        for name, sibling in siblings.items():
            for lead_in in (16, 32, SLOTS):
                drafter = TrainedDrafter(open_draft_model(Path(sibling), model), model, SLOTS)
                drafts = [drafts_along(drafter, *each, lead_in) for each in answered]
                hit_rate = save(folder / f"{kind}-{name}.npz", answered, drafts)
                print(f"{kind}, {name}, reading at most {lead_in} of the prompt: {hit_rate:.3f}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), dict(each.split("=") for each in sys.argv[3:]))
