"""Train the toy's small sibling, which `--draft-model` is tested with.

    python train_sibling.py prepare WORK
    torchrun --standalone --nproc-per-node 3 train_sibling.py train WORK MINUTES

Like the small members of a real family, it shares the toy's tokenizer, corpus and recipe, and never
sees the toy's outputs.
"""

import shutil
import sys
from pathlib import Path

import numpy as np
import train_toy
from tokenizers import Tokenizer

TOY = Path(__file__).parents[2] / "src/relay/model/toy"
SHAPE = {
    "hidden_size": 64, "intermediate_size": 128, "num_hidden_layers": 2,
    "num_attention_heads": 2, "num_key_value_heads": 1,
}
PHASES = [(0.6, 256, 16), (0.9, 1024, 4), (1.0, 2048, 2)]


def prepare(work: Path) -> None:
    (work / "model").mkdir(parents=True, exist_ok=True)
    for name in ("tokenizer.json", "tokenizer_config.json"):
        shutil.copy(TOY / name, work / "model")
    texts = train_toy.corpus()
    encoded = Tokenizer.from_file(str(TOY / "tokenizer.json")).encode_batch(texts[len(texts) // 50 :])
    np.save(work / "train.npy", np.concatenate([each.ids + [0] for each in encoded]).astype(np.uint16))


if __name__ == "__main__":
    if sys.argv[1] == "prepare":
        prepare(Path(sys.argv[2]))
    else:
        train_toy.CONFIG.update(SHAPE)
        train_toy.PHASES = PHASES
        train_toy.train(Path(sys.argv[2]), float(sys.argv[3]))
