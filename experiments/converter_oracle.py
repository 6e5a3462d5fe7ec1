"""Remakes `tests/model/converted/`: tiny models as llama.cpp's converter writes them, and its answers.

    python -m experiments.converter_oracle LLAMA_CPP [NAME...]

Neither the files nor the answers owe anything to our code, so our reader cannot share a mistake with them.
The converter knows no tokenizer this small, so it is given a made-up one, and is otherwise left alone.
"""

import json
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path
from typing import Any

import httpx
import numpy as np
import torch
from safetensors.torch import load_file, save_file

from experiments.large_models.compare import is_healthy
from relay.system.processes import LOOPBACK, Ports, ProcessGroup, wait_until
from tests.model.checkpoints import (
    CONFIGS,
    CONVERTED,
    CONVERTED_LENGTHS,
    CONVERTED_MODELS,
    SHAPE,
    YARN,
    random_model,
)
from tests.model.folders import save_in_mxfp4
from tests.model.steps import some_tokens

VOCABULARY = SHAPE["vocab_size"]
# llama.cpp needs keys as wide as values.
SMALL = {
    "hidden_size": 32,
    "intermediate_size": 32,
    "num_attention_heads": 2,
    "num_key_value_heads": 1,
    "linear_value_head_dim": 16,
    "layer_types": ["linear_attention", "full_attention"] * 2,
    "num_experts": 3,
}
CONVERT = f"""
import runpy, sys
sys.path.insert(0, "gguf-py")
from conversion import deepseek, glm, gpt_oss, llama, minimax, qwen
def set_vocab(self):
    self.gguf_writer.add_tokenizer_model("llama")
    self.gguf_writer.add_token_list([f"t{{token}}" for token in range({VOCABULARY})])
    self.gguf_writer.add_token_types([1] * {VOCABULARY})
for model in (qwen.Qwen3NextModel, gpt_oss.GptOssModel, glm.Glm4MoeModel):
    model.set_vocab = set_vocab
llama.LlamaModel.set_vocab = set_vocab
minimax.MiniMaxM2Model.set_vocab = deepseek.DeepseekV2Model.set_vocab = set_vocab
runpy.run_path("convert_hf_to_gguf.py", run_name="__main__")
"""


def save_with_a_head(name: str, folder: Path) -> None:
    """With an MTP head, as the published checkpoints have."""
    fields = SMALL if name != "qwen3_5" else {key: SMALL[key] for key in SMALL if key != "num_experts"}
    random_model(name, **fields).save_pretrained(folder)
    tensors, width = load_file(folder / "model.safetensors"), SMALL["hidden_size"]
    head = {key.split(".layers.3.")[1]: x.clone() for key, x in tensors.items() if ".layers.3." in key}
    tensors |= {f"mtp.layers.0.{key}": x for key, x in head.items()}
    norms = "norm", "pre_fc_norm_embedding", "pre_fc_norm_hidden"
    tensors |= {f"mtp.{norm}.weight": torch.zeros(width) for norm in norms}
    save_file(tensors | {"mtp.fc.weight": torch.zeros(width, 2 * width)}, folder / "model.safetensors")
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"mtp_num_hidden_layers": 1}))


def save_as_published(name: str, folder: Path) -> None:
    """With fields that the published configs have, and `transformers` leaves out. gpt-oss is in MXFP4."""
    # llama.cpp truncates YaRN's bounds whatever the file says. `transformers` tests the other way.
    own: dict[str, Any] = {"gpt_oss": {"rope_parameters": YARN | {"truncate": True}}}.get(name, {})
    own |= {"n_routed_experts": 8} if "n_routed_experts" in CONFIGS[name][1] else {}
    own |= {"num_attention_heads": 4} if name == "smollm3" else {}
    model = random_model(name, hidden_size=32, intermediate_size=32, **own)
    save_in_mxfp4(model, folder) if name == "gpt_oss" else model.save_pretrained(folder)
    config = json.loads((folder / "config.json").read_text()) | {"num_nextn_predict_layers": 0}
    (folder / "config.json").write_text(
        json.dumps(
            config
            | ({"scoring_func": "sigmoid"} if name == "minimax_m2" or "n_routed_experts" in own else {})
        )
    )


def logprobs(llama: Path, model: Path, log: Path) -> np.ndarray:
    """Of the next token, after each of `CONVERTED_LENGTHS`."""
    answers = np.zeros((len(CONVERTED_LENGTHS), VOCABULARY), np.float32)
    with closing(Ports()) as ports, closing(ProcessGroup()) as group:
        url = f"http://{LOOPBACK}:{(port := ports.reserve())}"
        settings = f"--port {port} --threads 1 --flash-attn off -ctk f32 -ctv f32 --no-warmup".split()
        # It reads neither of these from the file.
        settings += f"--yarn-beta-fast {YARN['beta_fast']} --yarn-beta-slow {YARN['beta_slow']}".split()
        group.spawn([str(llama / "build/bin/llama-server"), "--model", str(model), *settings], log)
        if not wait_until(lambda: is_healthy(url), 30) and not is_healthy(url):
            raise SystemExit(log.read_text()[-2000:])
        for answer, length in zip(answers, CONVERTED_LENGTHS, strict=True):
            prompt = some_tokens(max(CONVERTED_LENGTHS), vocabulary=VOCABULARY)[:length]
            body = {"prompt": prompt, "n_predict": 1, "n_probs": VOCABULARY, "cache_prompt": False}
            reply = httpx.post(f"{url}/completion", json=body, trust_env=False).raise_for_status().json()
            for each in reply["completion_probabilities"][0]["top_logprobs"]:
                answer[each["id"]] = each["logprob"]
    return answers


def main() -> None:
    llama = Path(sys.argv[1])
    CONVERTED.mkdir(exist_ok=True)
    for name in sys.argv[2:] or CONVERTED_MODELS:
        with tempfile.TemporaryDirectory() as folder:
            (save_with_a_head if name.startswith("qwen") else save_as_published)(name, Path(folder))
            model = CONVERTED.absolute() / f"{name}.gguf"
            options = [folder, "--outtype", "f32", "--outfile", str(model), "--model-name", name]
            subprocess.run([sys.executable, "-B", "-c", CONVERT, *options], cwd=llama, check=True)
            np.save(model.with_suffix(".npy"), logprobs(llama, model, Path(folder, "server.log")))


if __name__ == "__main__":
    main()
