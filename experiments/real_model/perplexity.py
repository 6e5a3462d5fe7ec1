"""Relay's perplexity beside llama.cpp's, on the same file and text. Fails unless they are within 1%.

    python experiments/real_model/perplexity.py MODEL.gguf LLAMA_CPP/build/bin/llama-perplexity

As llama.cpp does, it cuts the text into chunks and scores the second half of each. The text is Python's
own help topics. Each side tokenizes it for itself, so a wrong tokenizer shows too.
"""

import argparse
import re
import subprocess
import tempfile
from pathlib import Path
from pydoc_data.topics import topics

import gguf
import numpy as np

from relay.backend.interface import Rows
from relay.backend.layers import set_threads
from relay.backend.reference import whole_model
from relay.model.checkpoint import open_checkpoint

TEXT = "\n".join(dict.fromkeys(topics.values())).strip()
SCORED_AT_ONCE = 64


def ours(chosen: argparse.Namespace) -> float:
    checkpoint = open_checkpoint(chosen.model)
    model, tokenizer, losses = whole_model(checkpoint), checkpoint.tokenizer(), []
    tokens, first = tokenizer.encode(TEXT).ids, tokenizer.encode("").ids
    slots = np.arange(chosen.context, dtype=np.int32)
    for chunk in np.array(tokens[: chosen.chunks * chosen.context]).reshape(chosen.chunks, -1):
        chunk[: len(first)] = first
        sequence, _ = model.open(len(chunk), [])
        states = model.run(
            Rows(np.full_like(slots, sequence), slots, np.ones_like(slots)), model.embed(chunk)
        )
        model.close(sequence)
        for start in range(len(chunk) // 2, len(chunk) - 1, SCORED_AT_ONCE):
            scored = slots[:-1][start : start + SCORED_AT_ONCE]
            logits = model.sampler.logits(states[scored])
            logits -= logits.max(1, keepdims=True)
            losses += list(np.log(np.exp(logits).sum(1)) - logits[scored - start, chunk[scored + 1]])
    return float(np.exp(np.mean(losses, dtype=np.float64)))


def theirs(chosen: argparse.Namespace) -> float:
    with tempfile.NamedTemporaryFile("w") as text:
        text.write(TEXT)
        text.flush()
        settings = {"model": chosen.model, "file": text.name, "ctx-size": chosen.context}
        settings |= {"chunks": chosen.chunks, "threads": chosen.threads, "batch-size": 512}
        options = [word for name, value in settings.items() for word in (f"--{name}", str(value))]
        ran = subprocess.run(
            [chosen.llama, "--no-escape", *options], capture_output=True, text=True, check=True
        )
    return float(re.findall(r"PPL = ([\d.]+)", ran.stdout + ran.stderr)[-1])


def requantize(chosen: argparse.Namespace, kind: str, out: Path) -> str:
    """Has llama.cpp give that type to every matrix whose width allows it. Says how many weights got it."""
    quantize = [Path(chosen.llama).with_name("llama-quantize"), "--allow-requantize", "--pure"]
    subprocess.run([*quantize, chosen.model, out, kind, str(chosen.threads)], capture_output=True, check=True)
    tensors = gguf.GGUFReader(out).tensors
    share = sum(t.n_elements for t in tensors if t.tensor_type.name == kind) / sum(
        t.n_elements for t in tensors
    )
    assert share > 0.1, f"the file holds {share:.0%} of {kind}: the rest fell back to other types"
    return f"{share:.0%} {kind}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("llama")
    parser.add_argument("--context", type=int, default=2048)
    parser.add_argument("--chunks", type=int, default=12)
    parser.add_argument("--threads", type=int, default=3)
    parser.add_argument("--quantize", metavar="TYPE", help="First have llama.cpp quantize it to this.")
    chosen = parser.parse_args()
    set_threads(chosen.threads)
    name = chosen.model.name
    with tempfile.TemporaryDirectory() as folder:
        if chosen.quantize:
            name += f" with {requantize(chosen, chosen.quantize, out := Path(folder, name))}"
            chosen.model = out
        relay, llama = ours(chosen), theirs(chosen)
    print(f"{name}: Relay {relay:.4f}, llama.cpp {llama:.4f}, {relay / llama - 1:+.2%}")
    raise SystemExit(abs(relay / llama - 1) > 0.01)


if __name__ == "__main__":
    main()
