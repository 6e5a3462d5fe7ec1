"""`relay reference`: decode a workload with the unsplit model, for other runs to be compared with."""

from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from relay import options
from relay.errors import UserError
from relay.system.disk import check_replaceable
from relay.system.durable import replacing
from relay.system.terminal import STANDARD_ERROR, Terminal
from relay.testbed.traffic.workload import read_lines

if TYPE_CHECKING:
    from tokenizers import Tokenizer

    from relay.backend.reference import Task

MAX_LINE_BYTES = 2**24  # Of an earlier reference, which is recognised by its first line.


class _Line(msgspec.Struct):
    """What a workload's line must have. It may have any other field of `Sampling` too."""

    id: str | int
    prompt: str | list[int]
    max_tokens: int
    seed: int
    logit_bias: dict[int, float] = {}  # As the API takes it, and likewise the next.
    allowed_token_ids: list[int] = []


def reference(
    workload: Annotated[
        Path,
        typer.Argument(help="A .jsonl or .jsonl.gz file. Each line has id, prompt, max_tokens and seed."),
    ],
    out: Annotated[Path, typer.Option(help='Gets {"id": ..., "token_ids": [...]} for each request.')],
    model: options.Model = None,
    processes: options.Processes = None,
    override_generation_config: options.SamplingOverride = None,
    quantize: options.Quantize = None,
    kv_cache_dtype: options.KvCacheDtype = "auto",
) -> None:
    """Decode each request alone, one token at a time, ignoring end-of-text."""
    from rich.console import Console
    from rich.progress import track

    from relay.agent.host.preflight import on_this_machine
    from relay.backend.reference import decode_all
    from relay.gateway.sampling_defaults import sampling_defaults
    from relay.model.checkpoint import open_checkpoint

    is_stream = out.is_char_device() or out.is_fifo()  # Such as /dev/stdout.
    if not is_stream:
        check_replaceable(out, "an earlier reference", _is_reference)
    model, _ = on_this_machine(model, Terminal(STANDARD_ERROR))
    checkpoint = open_checkpoint(model)
    lines, tokenizer = read_lines(workload, dict[str, Any]), checkpoint.tokenizer()
    defaults = sampling_defaults(checkpoint, override_generation_config)
    try:
        tasks = [_task(fields, defaults, tokenizer, checkpoint.config.context) for fields in lines]
    except msgspec.ValidationError as error:
        raise UserError(f"{workload} is not a workload: {error}") from None
    outputs = track(
        decode_all(model, tasks, processes, quantize, kv_cache_dtype),
        "reference",
        len(tasks),
        console=Console(stderr=True),
    )
    try:
        with out.open("wb") if is_stream else replacing(out.resolve(), 0o644) as file:
            for fields, tokens in zip(lines, outputs, strict=True):
                file.write(msgspec.json.encode({"id": fields["id"], "token_ids": tokens}) + b"\n")
    except OSError as error:
        raise UserError(f"cannot write {out}: {error}") from None


def _is_reference(path: Path) -> bool:
    with path.open("rb") as file, suppress(ValueError, msgspec.DecodeError):
        return msgspec.json.decode(file.readline(MAX_LINE_BYTES), type=dict).keys() == {"id", "token_ids"}
    return False


def _task(fields: dict[str, Any], defaults: dict[str, Any], tokenizer: "Tokenizer", context: int) -> "Task":
    from relay.backend.interface import Sampling
    from relay.backend.reference import Task

    fields = defaults | {name: value for name, value in fields.items() if value is not None}
    line = msgspec.convert(fields, _Line, str_keys=True)
    prompt = tokenizer.encode(line.prompt).ids if isinstance(line.prompt, str) else line.prompt
    if not prompt or not all(
        0 <= token < tokenizer.get_vocab_size()
        for token in (*prompt, *line.logit_bias, *line.allowed_token_ids)
    ):
        raise UserError(f"{line.id} has an empty prompt, or a token outside the vocabulary")
    if len(prompt) + line.max_tokens - 1 > context:
        raise UserError(f"the prompt and max_tokens of {line.id} do not fit the model's {context} positions")
    recast = {"seed": line.seed % 2**64, "logit_bias": list(line.logit_bias.items()), "logprobs": None}
    recast["allowed_tokens"] = line.allowed_token_ids
    sampling = {name: value for name, value in fields.items() if name in Sampling.__struct_fields__}
    return Task(prompt, msgspec.convert(sampling | recast, Sampling), line.max_tokens)
