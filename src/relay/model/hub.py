"""Finds a model on the Hugging Face Hub, or in that library's cache, which is tried first."""

import glob
import re
from contextlib import suppress
from pathlib import Path

from huggingface_hub import snapshot_download
from huggingface_hub.errors import HfHubHTTPError, LocalEntryNotFoundError

from relay.model.checkpoint import Checkpoint, open_checkpoint, reading
from relay.model.errors import CONVERT_A_HEAD, CheckpointError
from relay.model.folder_tokenizer import TIKTOKEN
from relay.model.gguf_file import model_name
from relay.model.hugging_face import UNSHARDED, shards_of

HUB_ID = re.compile(r"(?P<repository>\w[\w.-]*/\w[\w.-]*)(:(?P<quantization>[\w.-]+))?")
FOLDER_FILES = ["*.json", "*.jinja", UNSHARDED, TIKTOKEN]  # And then the shards that the index names.
HEAD_PREFIXES = ("mtp-", "eagle3-", "dflash-", "dspark-")  # As llama.cpp's converter names drafting heads.
_QUANTIZATION = re.compile(r"(?<![A-Z0-9])(?:UD-)?(?:[IT]?Q\d|B?FP?\d\d|[A-Z]{2}FP\d)\w*")


def open_from_hub(repository: str, quantization: str | None) -> Checkpoint:
    """With a quantization, as in `owner/name:Q4_K_M`, that GGUF file. Raises CheckpointError."""
    with suppress(CheckpointError):  # An interrupted download leaves part of a model in the cache.
        return open_checkpoint(_fetch(repository, quantization, offline=True))
    return open_checkpoint(_fetch(repository, quantization, offline=False))


def fetch_from_hub(repository: str, quantization: str | None) -> Path:
    """For a drafter, which need not be a whole model. The Hub is asked first, and then its cache."""
    return _fetch(repository, quantization, offline=False, wants_head=True)


def _fetch(repository: str, quantization: str | None, *, offline: bool, wants_head: bool = False) -> Path:
    if quantization is None:
        return _fetch_folder(repository, offline)
    spellings = {quantization, quantization.lower(), quantization.upper()}
    folder = _download(repository, [f"*{each}[.-]*gguf" for each in spellings], offline)
    files = sorted(file for file in folder.rglob("*.gguf") if _is_in(quantization, file.name))
    if not files:
        raise CheckpointError(f"{repository} has no GGUF file in exactly {quantization}; check its name")
    files = [file for file in files if file.name.startswith(HEAD_PREFIXES) == wants_head] or files
    models = sorted({str(file.relative_to(folder).with_name(model_name(file))) for file in files})
    if len(models) > 1:
        raise CheckpointError(
            f"{repository} holds several models in {quantization} ({', '.join(models)}); "
            f"name one's file in {folder}"
        )
    return min(files, key=lambda file: len(file.name))  # The whole file, or else the first part.


def _fetch_folder(repository: str, offline: bool) -> Path:
    folder = _download(repository, FOLDER_FILES, offline)
    with reading(folder):
        shards = shards_of(folder)
    if shards != [UNSHARDED]:
        return _download(repository, [*FOLDER_FILES, *map(glob.escape, shards)], offline)
    if not (folder / UNSHARDED).is_file():
        raise CheckpointError(
            f"{repository} has no safetensors; if it has GGUF files, say {repository}:Q4_K_M"
            + ("" if "eagle" not in repository.lower() else f". {CONVERT_A_HEAD}")
        )
    return folder


def _download(repository: str, patterns: list[str], offline: bool) -> Path:
    try:
        return Path(snapshot_download(repository, allow_patterns=patterns, local_files_only=offline))
    except (HfHubHTTPError, LocalEntryNotFoundError, OSError, ValueError) as error:
        raise CheckpointError(
            f"{repository} is no file here, and cannot be had from the Hub or its cache "
            f"({type(error).__name__}); check the name and the network, and for a gated model set HF_TOKEN"
        ) from None


def _is_in(quantization: str, name: str) -> bool:
    """The last that a name mentions is the file's. Q6_K is not Q6_K_L, nor is F16 BF16."""
    return "mmproj" not in name and _QUANTIZATION.findall(name.upper())[-1:] == [quantization.upper()]
