"""Workloads for a chat model, made from HumanEval, with their reference outputs.

    python experiments/real_model/workloads.py MODEL FOLDER        # needs `pip install human-eval`

Benchmarks ignore end-of-text, and what a model writes after it is easy to draft. So each request asks for
exactly its natural answer, and one that has not ended by MAX_ANSWER_TOKENS, as in a loop, is left out.
"""

from collections.abc import Callable
from pathlib import Path

import msgspec
import typer
from human_eval.data import read_problems

from relay.backend.interface import Sampling
from relay.backend.reference import Task, decode_all
from relay.gateway.api.chat_template import ChatTemplate
from relay.model.checkpoint import open_checkpoint
from relay.testbed.traffic.workload import Request

MAX_ANSWER_TOKENS = 320
Problem = dict[str, str]


def completion(problem: Problem) -> str:
    return f"Complete this Python function.\n\n```python\n{problem['prompt'].strip()}\n```"


def edit(problem: Problem) -> str:
    code = (problem["prompt"] + problem["canonical_solution"]).strip()
    order = f"Rename the function `{problem['entry_point']}` to `solve`, and write out the whole code again."
    return f"{order}\n\n```python\n{code}\n```"


WORKLOADS: dict[str, tuple[Callable[[Problem], str], float]] = {  # What to ask, and at what temperature.
    "complete": (completion, 0.0),
    "sampled": (completion, 0.8),
    "edit": (edit, 0.0),
}


def main(model: Path, folder: Path, every: int = 8, processes: int | None = None) -> None:
    checkpoint = open_checkpoint(model)
    assert checkpoint.chat_template, "this is not a chat model"
    tokenizer = checkpoint.tokenizer()
    template = ChatTemplate(checkpoint.chat_template, checkpoint.special_tokens)
    end = tokenizer.token_to_id(checkpoint.special_tokens["eos_token"])
    problems = list(read_problems().values())[::every]
    folder.mkdir(parents=True, exist_ok=True)
    for name, (ask, temperature) in WORKLOADS.items():
        chats = [[{"role": "user", "content": ask(problem)}] for problem in problems]
        prompts = [template.render(chat, add_generation_prompt=True) for chat in chats]
        jobs = [
            Task(tokenizer.encode(prompt).ids, Sampling(seed, temperature, 1.0), MAX_ANSWER_TOKENS)
            for seed, prompt in enumerate(prompts)
        ]
        outputs = enumerate(decode_all(model, jobs, processes))
        answers = {seed: tokens[: tokens.index(end) + 1] for seed, tokens in outputs if end in tokens}
        requests = [
            Request(f"{name}-{seed}", 0, f"tenant-{seed}", prompts[seed], len(answer), temperature, 1.0, seed)
            for seed, answer in answers.items()
        ]
        reference = [{"id": request.id, "token_ids": answers[request.seed]} for request in requests]
        encoder = msgspec.json.Encoder()
        (folder / f"{name}.jsonl").write_bytes(encoder.encode_lines(requests))
        (folder / f"{name}-reference.jsonl").write_bytes(encoder.encode_lines(reference))
        print(
            f"{name}: {len(answers)} of {len(jobs)} ended; lengths", *map(len, answers.values()), flush=True
        )


if __name__ == "__main__":
    typer.run(main)
