"""Finds a model on the Hugging Face Hub, or in that library's cache if the Hub does not answer.

Files are asked for by name, and only those that Relay will read. So the cache need hold no others.
"""

import glob
import re
import sys
from collections.abc import Iterable, Iterator, Set
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import current_thread, main_thread
from typing import Any, NamedTuple

from huggingface_hub import (
    constants,
    get_cached_repo_tree,
    model_info,
    snapshot_download,
    try_to_load_from_cache,
)
from huggingface_hub.errors import (
    CachedRepoTreeNotFoundError,
    GatedRepoError,
    IncompleteSnapshotError,
    LocalEntryNotFoundError,
    RepositoryNotFoundError,
    RevisionNotFoundError,
)
from huggingface_hub.file_download import repo_folder_name
from huggingface_hub.utils.tqdm import tqdm

from relay.model.adapters import ADAPTER_CONFIG, refuse_adapter
from relay.model.checkpoint import HUB_FOLDER, Checkpoint, open_checkpoint, reading
from relay.model.errors import CONVERT_A_HEAD, CheckpointError, UnlistedError
from relay.model.folder_tokenizer import SETTINGS, fallbacks_wanted
from relay.model.gguf.file import HEAD_PREFIXES, model_name
from relay.model.hugging_face import INDEX, SMALL_FILES, shards_of

ANSWER_S = 10.0  # The library would wait for ever for a Hub that is silent.
_HUB_ID = re.compile(r"(\w[\w.-]*/\w[\w.-]*)(?::([\w.-]+))?(?:@([\w./+-]+))?")
_QUANTIZATION = re.compile(r"(?<![A-Z0-9])(?:UD-)?(?:[IT]?Q\d|B?FP?\d\d|[A-Z]{2}FP\d)\w*")
_ADVICE: dict[type[Exception], str] = {  # The first that fits.
    GatedRepoError: "it is gated: accept its terms on the Hub, and set HF_TOKEN",
    RepositoryNotFoundError: "check its name, and for a private model HF_TOKEN",
    RevisionNotFoundError: "it has no such branch, tag or commit",
    OverflowError: "lower HF_HUB_ETAG_TIMEOUT or HF_HUB_DOWNLOAD_TIMEOUT, which are in seconds",
}


class HubId(NamedTuple):
    """Written `owner/name`, and then perhaps `:Q4_K_M` for that GGUF file, and `@REVISION`."""

    repository: str
    quantization: str | None = None
    revision: str | None = None

    @classmethod
    def parse(cls, text: str) -> "HubId | None":
        found = _HUB_ID.fullmatch(re.sub(r"(@[^:]*)(:.*)", r"\2\1", text))  # In either order.
        return cls(*found.groups()) if found else None

    @property
    def name(self) -> str:
        return ":".join(filter(None, (self.repository, self.quantization)))

    def commit_among(self, paths: Iterable[str]) -> str | None:
        """That of the first which lies in one of this repository's snapshots."""
        snapshots = re.escape(repo_folder_name(repo_id=self.repository, repo_type="model")) + "/snapshots"
        return next((found[1] for each in paths if (found := re.search(rf"/{snapshots}/(\w+)", each))), None)


def open_from_hub(model: HubId) -> Checkpoint:
    """Raises CheckpointError."""
    snapshot = _Snapshot(model)
    if model.quantization:
        return open_checkpoint(_fetch_gguf(snapshot, model.quantization, wants_head=False))
    folder = _fetch_folder(snapshot)
    unknown = snapshot.unknown(_deciding_files(folder))
    if SETTINGS in unknown:  # Nearly every model has one.
        raise snapshot.lacks(SETTINGS)
    checkpoint = open_checkpoint(folder)
    if unknown:
        raise _cannot_say(model.repository, unknown, folder)
    return checkpoint


def check_stored(folder: Path, copy: Path, stored: Set[str]) -> None:
    """Raises CheckpointError unless these files of a cached folder are the whole model. It fetches none.

    It reads only their `copy`, so the folder may be gone, or another machine's.
    """
    found, commit, cache = HUB_FOLDER.search(str(folder)), folder.name, folder.parents[2]
    assert found, folder
    with reading(copy):
        repository, deciding = f"{found[1]}/{found[2]}", _deciding_files(copy)
    if (names := _listing(repository, commit, cache)) is None:
        cached = {each: try_to_load_from_cache(repository, each, cache, commit) for each in deciding - stored}
        if unknown := sorted(name for name, path in cached.items() if path is None):
            raise _cannot_say(repository, unknown, folder)
        names = [name for name, path in cached.items() if isinstance(path, str)]
    _refuse_adapter(repository, names)
    if missing := sorted(deciding.intersection(names) - stored):
        raise CheckpointError(
            f"{repository} was stored without {', '.join(missing)}, which changes its answers"
        )


def _listing(repository: str, commit: str, cache: Path) -> list[str] | None:
    """The cache's, or else the Hub's, if that answers."""
    with suppress(CachedRepoTreeNotFoundError, OSError):
        return [each.path for each in get_cached_repo_tree(repository, revision=commit, cache_dir=cache)]
    with suppress(Exception):  # The library lets its HTTP client's errors through.
        about = model_info(repository, revision=commit, timeout=ANSWER_S)
        return [file.rfilename for file in about.siblings or ()]
    return None


def fetch_from_hub(model: HubId) -> Path:
    """For a drafter, which need not be a whole model."""
    snapshot = _Snapshot(model)
    if model.quantization:
        return _fetch_gguf(snapshot, model.quantization, wants_head=True)
    return _fetch_folder(snapshot)


class _NoBar(tqdm):
    """The library's own switch is for the whole process, and two threads may fetch at once."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options | {"disable": True})  # type: ignore[no-untyped-call]


class _Snapshot:
    """One revision of a repository. Its `names` are of the Hub's files, or else of the cache's."""

    def __init__(self, model: HubId) -> None:
        self.model = model
        self.silence: Exception | None = None  # Why the Hub gave no listing.
        self._commit: str | None = None
        try:
            about = model_info(model.repository, revision=model.revision, timeout=ANSWER_S)
            self.names, self._commit = [file.rfilename for file in about.siblings or ()], about.sha
        except Exception as error:  # The library lets its HTTP client's errors through.
            self.silence = error
            folder = self.fetch([])
            self.names = [str(file.relative_to(folder)) for file in folder.rglob("*") if file.is_file()]

    def fetch(self, names: list[str]) -> Path:
        """Those of them that the repository has. Returns its folder."""
        return self._download(names, self._commit or self.model.revision)

    def complete(self, names: list[str]) -> Path:
        """`fetch`, for the last files. An offline start goes by the cache's branch, which moves only now."""
        folder = self.fetch(names)
        if self._commit:
            self._download(names, self.model.revision)
        return folder

    def _download(self, names: list[str], revision: str | None) -> Path:
        shows_bars = sys.stderr.isatty() and any(name.endswith((".safetensors", ".gguf")) for name in names)
        with self._explaining():
            folder = snapshot_download(
                self.model.repository,
                revision=revision,
                allow_patterns=[*map(glob.escape, names)],
                local_files_only=self.silence is not None,
                tqdm_class=None if shows_bars and current_thread() is main_thread() else _NoBar,
            )
        return Path(folder)

    def listed(self) -> list[str] | None:
        """The names of all the repository's files. None offline, if the cache has no listing of them."""
        if self.silence is None:
            return self.names
        try:
            tree = get_cached_repo_tree(self.model.repository, revision=self.model.revision)
        except CachedRepoTreeNotFoundError:
            return None
        return [each.path for each in tree]

    def unknown(self, names: Iterable[str]) -> list[str]:
        """Those that the cache neither holds nor knows to be absent, as one filled file by file may not."""
        if self.listed() is not None:  # `fetch` has held the cache to that listing.
            return []
        repository, revision = self.model.repository, self.model.revision
        return sorted(
            each for each in names if try_to_load_from_cache(repository, each, revision=revision) is None
        )

    def lacks(self, what: str) -> CheckpointError:
        if self.silence is None:
            return CheckpointError(f"{self.model.repository} has no {what}")
        return CheckpointError(
            f"{self.model.repository} has no {what} in {constants.HF_HUB_CACHE}, "
            f"and cannot be had from the Hub: {_cause(self.silence)}"
        )

    @contextmanager
    def _explaining(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            if self.silence and isinstance(error, IncompleteSnapshotError):
                missing = re.search(r"missing \((.*?)\)\.", str(error))
                raise self.lacks(missing[1] if missing else "whole model") from None
            is_uncached = isinstance(error, LocalEntryNotFoundError)
            cause = _cause((is_uncached and self.silence) or error)
            raise CheckpointError(
                f"{self.model.repository} is no file here, and cannot be had from the Hub: {cause}"
            ) from None


def _cause(error: BaseException) -> str:
    """In one line."""
    if isinstance(error, LocalEntryNotFoundError) and error.__cause__:
        error = error.__cause__
    first_line = str(error).strip().partition("\n")[0]
    advice = next((f"; {words}" for kind, words in _ADVICE.items() if isinstance(error, kind)), "")
    return f"{type(error).__name__} ({first_line}){advice}"


def _fetch_gguf(snapshot: _Snapshot, quantization: str, *, wants_head: bool) -> Path:
    files = sorted(file for file in map(Path, snapshot.names) if _is_in(quantization, file.name))
    if not files:
        raise snapshot.lacks(f"GGUF file in exactly {quantization}")
    files = [file for file in files if file.name.startswith(HEAD_PREFIXES) == wants_head] or files
    models = sorted({str(file.with_name(model_name(file))) for file in files})
    if len(models) > 1:
        raise CheckpointError(
            f"{snapshot.model.repository} holds several models in {quantization} ({', '.join(models)}); "
            "fetch one with `hf download`, and name its file"
        )
    first = min(files, key=lambda file: len(file.name))  # The whole file, or else the first part.
    is_whole = first.name == f"{model_name(first)}.gguf"
    return snapshot.complete([*map(str, [first] if is_whole else files)]) / first


def _refuse_adapter(repository: str, names: Iterable[str]) -> None:
    download = f"serve the FOLDER of `hf download {repository} --exclude 'adapter_*' --local-dir FOLDER`"
    refuse_adapter(repository, names, download)


def _deciding_files(folder: Path) -> set[str]:
    """A model may have any of these, and would then give other answers."""
    return {*SMALL_FILES, *fallbacks_wanted(folder), ADAPTER_CONFIG} - {INDEX}


def _cannot_say(repository: str, unknown: list[str], folder: Path) -> UnlistedError:
    return UnlistedError(
        f"the Hub does not answer, and the cache cannot say whether {repository} has "
        f"{', '.join(unknown)}, which would change its answers. Start once with the Hub in reach. "
        f"Or, if you know that the cache has the whole model, serve its folder: {folder}"
    )


def _fetch_folder(snapshot: _Snapshot) -> Path:
    repository = snapshot.model.repository
    _refuse_adapter(repository, snapshot.listed() or snapshot.names)
    if snapshot.silence is None and not any(name.endswith(".safetensors") for name in snapshot.names):
        raise CheckpointError(
            f"{repository} has no safetensors; if it has GGUF files, say {repository}:Q4_K_M"
            + ("" if "eagle" not in repository.lower() else f". {CONVERT_A_HEAD}")
        )
    folder = snapshot.fetch([*SMALL_FILES])
    with reading(folder):
        shards, fallbacks = shards_of(folder), [*fallbacks_wanted(folder)]
    if missing := [shard for shard in shards if shard not in snapshot.names]:
        raise snapshot.lacks(missing[0])
    return snapshot.complete([*SMALL_FILES, *fallbacks, *shards])


def _is_in(quantization: str, name: str) -> bool:
    """The last that a name mentions is the file's. Q6_K is not Q6_K_L, nor is F16 BF16."""
    is_model = name.endswith(".gguf") and "mmproj" not in name
    return is_model and _QUANTIZATION.findall(name.upper())[-1:] == [quantization.upper()]
