"""Record the 1.7B's answers to tasks about functions, and a sibling's drafts along them, for `sustained`.

    python -m experiments.siblings.record_tasks TRACES MODEL SIBLING

The sibling drafts once for each of `CONTEXTS`, having read about that many tokens before each draft.
"""

import ast
import os
import sys
from pathlib import Path
from random import Random

from experiments.siblings.prompts import Question
from experiments.siblings.record import answer, drafts_along, save
from relay.backend.cores import cores
from relay.backend.layers import set_threads
from relay.model.checkpoint import open_checkpoint
from relay.model.draft_model import open_draft_model
from relay.speculation.drafters.draft_model import TrainedDrafter

CONTEXTS = {20: (16, 8), 60: (48, 24), 190: (128, 128), 400: (1000, 1000)}  # A lead-in, and tokens after it.
TASKS = (
    "Explain step by step what this function does.",
    "Write pytest tests for this function.",
    "Review this function, and suggest improvements.",
    "Give this function again, with type hints and a docstring.",
)
ANSWERS, MAX_TOKENS, SLOTS = 32, 400, 1024


def questions() -> list[Question]:
    """About functions of the standard library."""
    functions = set()
    for file in Path(os.__file__).parent.glob("*.py"):
        nodes = ast.walk(ast.parse(file.read_bytes()))
        functions |= {ast.unparse(node) for node in nodes if isinstance(node, ast.FunctionDef)}
    chosen = Random(0).sample(sorted(each for each in functions if 350 < len(each) < 900), ANSWERS)
    return [
        Question(f"{TASKS[n % len(TASKS)]}\n\n```python\n{each}\n```", n) for n, each in enumerate(chosen)
    ]


def main(folder: Path, path: Path, sibling: Path) -> None:
    set_threads(cores())
    model = open_checkpoint(path).quantized("int8", "int8")
    answered = answer(model, "tasks", questions(), MAX_TOKENS, SLOTS)
    drafter = TrainedDrafter(open_draft_model(sibling, model), model, SLOTS)
    for context, (lead_in, stride) in CONTEXTS.items():
        drafts = [drafts_along(drafter, *each, lead_in, stride) for each in answered]
        print(f"after {context} tokens: {save(folder / f'tasks-{context}.npz', answered, drafts):.3f}")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
