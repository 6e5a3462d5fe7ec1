"""What does a sibling lose by reading only the end of a prompt?

    python -m experiments.drafters.lead_in MODEL SIBLING

The model continues 4,000 tokens of Python's library. The sibling reads the first token and the last so many,
and drafts each of the model's tokens under the same noise. A model may be its own sibling.
"""

import sys
from pathlib import Path

import numpy as np

from relay.backend.cores import cores
from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import set_threads
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint

MODULES = "argparse", "difflib", "inspect", "pickletools", "tarfile", "pydoc"
PROMPT_TOKENS, NEW_TOKENS, LEAD_INS = 4000, 150, (256, 512, 1024, 2048, 3999)


def main(model: Path, sibling: Path) -> None:
    set_threads(cores())
    served, drafter = (whole_model(open_checkpoint(path)) for path in (model, sibling))
    rates = np.zeros((len(MODULES), len(LEAD_INS)))
    for seed, module in enumerate(MODULES):
        source = Path(__import__(module).__file__).read_text()
        prompt, sampling = (
            served.checkpoint.tokenizer().encode(source).ids[3000:][:PROMPT_TOKENS],
            Sampling(seed, 0.8),
        )
        output = decode(served, prompt, sampling, NEW_TOKENS)
        draws = [Draw(sampling, len(prompt) + at) for at in range(NEW_TOKENS)]
        for column, lead_in in enumerate(LEAD_INS):
            text = np.array([prompt[0], *prompt[-lead_in:], *output[:-1]], np.int32)
            slots, (sequence, _) = np.arange(len(text), dtype=np.int32), drafter.open(len(text), [])
            states = drafter.run(Rows(slots * 0 + sequence, slots, slots * 0 + 1), drafter.embed(text))
            rates[seed, column] = np.mean(np.equal(drafter.sample(states[-NEW_TOKENS:], draws)[0], output))
            drafter.close(sequence)
        print(module, rates[seed].round(2), flush=True)
    print(dict(zip(LEAD_INS, rates.mean(axis=0).round(3).tolist(), strict=True)))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
