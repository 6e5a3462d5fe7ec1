"""Remakes `tests/speculation/converted/`: tiny drafters as llama.cpp converts them, and its drafts.

    python -m experiments.head_oracle LLAMA_CPP

The drafts are read from `llama-server`'s log. The converter knows no tokenizer this small, so it is given a
made-up one, and is otherwise left alone.
"""

import json
import re
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import httpx

from experiments.large_models.compare import is_healthy
from relay.system.processes import LOOPBACK, Ports, ProcessGroup, wait_until
from tests.speculation.heads import CONVERTED, KINDS, OWN_HEADS, VOCABULARY, write_pair

PROMPT, NEW_TOKENS, DEPTH = [5, 17, 40, 9, 33, 21, 60, 12], 24, 4
SPEC_TYPES = {
    **dict.fromkeys(OWN_HEADS, "draft-mtp"),
    "sibling": "draft-simple",
    "eagle3": "draft-eagle3",
    "speculators": "draft-eagle3",
}
ARCHITECTURES = {
    "mtp": "Qwen3_5ForCausalLM",
    "glm_mtp": "Glm4MoeForCausalLM",
    "latent_mtp": "Glm4MoeLiteForCausalLM",
    "eagle3": "LlamaForCausalLMEagle3",
    "speculators": "Eagle3Speculator",
}
CONVERT = f"""
import runpy, sys
sys.path.insert(0, "gguf-py")
from conversion import glm, llama, qwen
def set_vocab(self):
    self.gguf_writer.add_tokenizer_model("llama")
    self.gguf_writer.add_token_list([f"t{{token}}" for token in range({VOCABULARY})])
    self.gguf_writer.add_token_scores([0.0] * {VOCABULARY})
    self.gguf_writer.add_bos_token_id(1)
    self.gguf_writer.add_token_types([1] * {VOCABULARY})
qwen.Qwen3NextModel.set_vocab = llama.LlamaModel.set_vocab = set_vocab
glm.Glm4MoeModel.set_vocab = glm.Glm4MoeLiteModel.set_vocab = set_vocab
runpy.run_path("convert_hf_to_gguf.py", run_name="__main__")
"""


def convert(llama_cpp: Path, folder: Path, architecture: str, out: Path, *options: str) -> None:
    defaults = {"architectures": [architecture], "rms_norm_eps": 1e-6, "rope_theta": 10_000}
    (folder / "config.json").write_text(
        json.dumps(defaults | json.loads((folder / "config.json").read_text()))
    )
    command = [
        sys.executable,
        "-B",
        "-c",
        CONVERT,
        str(folder),
        "--outtype",
        "f32",
        "--outfile",
        str(out),
        *options,
    ]
    subprocess.run(command, cwd=llama_cpp, check=True)


def drafts_of(llama_cpp: Path, kind: str, model: Path, draft: Path, log: Path) -> dict[str, object]:
    with closing(ProcessGroup()) as group, closing(Ports()) as ports:
        url = f"http://{LOOPBACK}:{(port := ports.reserve())}"
        command = [
            str(llama_cpp / "build/bin/llama-server"),
            "-m",
            str(model),
            "--port",
            str(port),
            "-v",
            "-t",
            "1",
        ]
        command += [
            "--spec-type",
            SPEC_TYPES[kind],
            "--spec-draft-n-max",
            str(DEPTH),
            "--spec-draft-p-min",
            "0",
        ]
        command += ["-np", "1", "-c", "256", "-fa", "off", *(["-md", str(draft)] if draft != model else [])]
        group.spawn(command, log)
        if not wait_until(lambda: is_healthy(url), 10) and not is_healthy(url):
            raise SystemExit(log.read_text()[-3000:])
        request = {"prompt": PROMPT, "n_predict": NEW_TOKENS, "temperature": 0, "return_tokens": True}
        output = httpx.post(f"{url}/completion", json=request, trust_env=False).json()["tokens"]
    rounds: list[list[int]] = []
    for level, token in re.findall(
        r"draft candidate +0, pos +(\d+): +(\d+)", log.read_text(errors="replace")
    ):
        rounds += [[]] * (level == "0")
        rounds[-1].append(int(token))
    drafts, committed = {}, 1
    for drafted in rounds:
        drafts[len(PROMPT) + committed] = drafted
        right = [ours == theirs for ours, theirs in zip(drafted, output[committed:], strict=False)]
        committed += [*right, False].index(False) + 1
    return {"text": PROMPT + output, "drafts": drafts}


def main(llama_cpp: Path) -> None:
    recorded = {}
    CONVERTED.mkdir(exist_ok=True)
    for kind in KINDS:
        with tempfile.TemporaryDirectory() as scratch:
            model, draft = write_pair(kind, Path(scratch))
            files = [CONVERTED / f"{name}.gguf" for name in (kind if kind in OWN_HEADS else "model", kind)]
            if draft != model:
                convert(llama_cpp, model, "LlamaForCausalLM", files[0])
            convert(
                llama_cpp,
                draft,
                ARCHITECTURES.get(kind, "LlamaForCausalLM"),
                files[1],
                "--target-model-dir",
                str(model),
            )
            recorded[kind] = drafts_of(llama_cpp, kind, *files, Path(scratch, "log"))
    (CONVERTED / "drafts.json").write_text(json.dumps(recorded) + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
