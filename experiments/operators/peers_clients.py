"""Does lm-eval run with no tokenizer of its own, and does LiteLLM know each overflow for what it is?

Install `lm-eval[api]` and `litellm` apart from Relay, start `relay serve toy`, and with that Python:

    python experiments/operators/peers_clients.py http://127.0.0.1:8000
"""

import json
import sys
import tempfile
from pathlib import Path

import litellm
import lm_eval

LINES = [
    ("import", " os"),
    ("for i in", " range"),
    ("if x is not", " None"),
    ("        raise", " ValueError"),
]
# Beyond the context; beyond what is tokenized; and beyond what is read.
OVERFLOWS = {"long": 5_000, "longer": 100_000, "longest": 1_000_000}


def evaluate(url: str, folder: Path) -> None:
    data = folder / "lines.jsonl"
    data.write_text("\n".join(json.dumps({"start": start, "end": end}) for start, end in LINES))
    common = {"dataset_path": "json", "dataset_kwargs": {"data_files": {"test": str(data)}}}
    common |= {"test_split": "test", "doc_to_text": "start", "doc_to_target": "end", "target_delimiter": ""}
    writing = {"generation_kwargs": {"until": ["\n"], "max_gen_toks": 1, "do_sample": False}}
    tasks = [
        common | {"task": "scoring", "output_type": "loglikelihood"},
        common | writing | {"task": "writing", "output_type": "generate_until"},
    ]
    model = f"model=toy,base_url={url}/v1/completions,tokenizer_backend=remote"
    print(lm_eval.simple_evaluate("local-completions", model, tasks, bootstrap_iters=0)["results"])


def overflow(url: str) -> None:
    litellm.suppress_debug_info = True
    for name, lines in OVERFLOWS.items():
        text = "x = 1\n" * lines
        chat = {"messages": [{"role": "user", "content": text}], "api_base": f"{url}/v1"}
        calls = [
            (litellm.completion, chat | {"model": "hosted_vllm/toy"}),
            (litellm.completion, chat | {"model": "openai/toy", "stream": True}),
            (litellm.completion, chat | {"model": "anthropic/toy", "api_base": url}),
            (litellm.text_completion, {"model": "hosted_vllm/toy", "prompt": text, "api_base": f"{url}/v1"}),
            (litellm.responses, {"model": "openai/toy", "input": text, "api_base": f"{url}/v1"}),
        ]
        for call, fields in calls:
            try:
                call(api_key="unused", **fields)
            except Exception as error:
                print(name, call.__name__, fields["model"], type(error).__name__)
            else:
                raise AssertionError("it was accepted")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        evaluate(sys.argv[1], Path(scratch))
    overflow(sys.argv[1])
