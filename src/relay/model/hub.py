"""Finds a model on the Hugging Face Hub, or in that library's cache, which is tried first."""

import re
from contextlib import suppress
from pathlib import Path

from huggingface_hub import snapshot_download
from huggingface_hub.errors import HfHubHTTPError, LocalEntryNotFoundError

from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.model.errors import CONVERT_A_HEAD, CheckpointError

HUB_ID = re.compile(r"(?P<repository>\w[\w.-]*/\w[\w.-]*)(:(?P<quantization>[\w.-]+))?")
FOLDER_FILES = ["*.json", "*.jinja", "model*.safetensors", "tiktoken.model"]
_QUANTIZATION = re.compile(r"(?<![A-Z0-9])(?:UD-)?(?:[IT]?Q\d|B?FP?\d\d|[A-Z]{2}FP\d)\w*")


def open_from_hub(repository: str, quantization: str | None) -> Checkpoint:
    """With a quantization, as in `owner/name:Q4_K_M`, that GGUF file. Raises CheckpointError."""
    with suppress(CheckpointError):  # An interrupted download leaves part of a model in the cache.
        return open_checkpoint(_fetch(repository, quantization, offline=True))
    return open_checkpoint(_fetch(repository, quantization, offline=False))


def fetch_from_hub(repository: str, quantization: str | None) -> Path:
    """For a drafter, which need not be a whole model. The Hub is asked first, and then its cache."""
    return _fetch(repository, quantization, offline=False)


def _fetch(repository: str, quantization: str | None, *, offline: bool) -> Path:
    spellings = {quantization, quantization.lower(), quantization.upper()} if quantization else set()
    patterns = [f"*{each}[.-]*gguf" for each in spellings] or FOLDER_FILES
    try:
        folder = Path(snapshot_download(repository, allow_patterns=patterns, local_files_only=offline))
    except (HfHubHTTPError, LocalEntryNotFoundError, OSError, ValueError) as error:
        raise CheckpointError(
            f"{repository} is no file here, and cannot be had from the Hub or its cache "
            f"({type(error).__name__}); check the name and the network, and for a gated model set HF_TOKEN"
        ) from None
    if quantization is None:
        if not any(folder.glob("model*.safetensors")):
            raise CheckpointError(
                f"{repository} has no safetensors; if it has GGUF files, say {repository}:Q4_K_M"
                + ("" if "eagle" not in repository.lower() else f". {CONVERT_A_HEAD}")
            )
        return folder
    files = [file for file in folder.rglob("*.gguf") if _is_in(quantization, file.name)]
    if not files:
        raise CheckpointError(f"{repository} has no GGUF file in exactly {quantization}; check its name")
    return min(files, key=lambda file: (len(file.name), file.name))  # The first part.


def _is_in(quantization: str, name: str) -> bool:
    """The last that a name mentions is the file's. Q6_K is not Q6_K_L, nor is F16 BF16."""
    return "mmproj" not in name and _QUANTIZATION.findall(name.upper())[-1:] == [quantization.upper()]
