"""Writes a workload of questions in ChatML, each lasting until the model ends its answer, and its reference.

    python -m experiments.real_model.questions MODEL SEED questions.jsonl answers.jsonl
    relay bench --model MODEL --workload questions.jsonl --reference answers.jsonl --concurrency 8

`relay bench` ignores the end of a text, and what a model writes after that is easy to draft.
"""

import json
import random
import subprocess
import sys
from pathlib import Path

from relay.model.checkpoint import open_checkpoint
from relay.system.processes import RELAY

QUESTIONS, MAX_TOKENS = 24, 300
CHAT = "<|im_start|>user\n{}<|im_end|>\n<|im_start|>assistant\n"
FORMS = (
    "Explain {} to a child.",
    "What should a beginner know about {}?",
    "What do people often get wrong about {}?",
    "Write a short history of {}.",
    "Give me three surprising facts about {}.",
    "Why should anyone care about {}?",
)
TOPICS = (
    *("tides", "sourdough", "inflation", "vaccines", "chess", "volcanoes", "jazz", "beekeeping", "sleep"),
    *("the printing press", "black holes", "marathons", "coral reefs", "juries", "bicycles", "encryption"),
    *("the Silk Road", "compost", "mortgages", "bird migration", "opera", "glaciers", "tea", "railways"),
)


def questions(seed: int) -> list[dict[str, object]]:
    rng = random.Random(seed)
    return [
        {
            "id": f"questions-{index:04}-chat",
            "at": 0,
            "tenant": f"t{index}",
            "prompt": CHAT.format(rng.choice(FORMS).format(topic)),
            "max_tokens": MAX_TOKENS,
            "temperature": 0.8,
            "top_p": 0.95,
            "seed": rng.getrandbits(31),
        }
        for index, topic in enumerate(rng.sample(TOPICS, QUESTIONS))
    ]


def write(path: Path, requests: list[dict[str, object]]) -> None:
    path.write_text("".join(f"{json.dumps(request)}\n" for request in requests))


def main(model: Path, seed: int, workload: Path, reference: Path) -> None:
    write(workload, requests := questions(seed))
    subprocess.run([*RELAY, "reference", workload, "--model", model, "--out", reference], check=True)
    ends = open_checkpoint(model).config.end_of_text
    for request, line in zip(requests, reference.read_text().splitlines(), strict=True):
        tokens = json.loads(line)["token_ids"]
        request["max_tokens"] = next((at + 1 for at, token in enumerate(tokens) if token in ends), MAX_TOKENS)
    write(workload, requests)


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]), Path(sys.argv[4]))
