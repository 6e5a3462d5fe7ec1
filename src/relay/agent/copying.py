"""Makes a joiner's replica of the files that a charter names."""

import asyncio
import hashlib
import shutil
from contextlib import closing
from functools import partial
from pathlib import Path, PurePosixPath

import msgspec

from relay.agent.folder import Folder
from relay.control.joining.client import Registrars
from relay.control.joining.messages import Charter
from relay.control.joining.replica import Fetcher, Replica
from relay.errors import UserError
from relay.terminal import Terminal


async def copy_files(folder: Folder, charter: Charter, own_copy: Path | None, terminal: Terminal) -> Replica:
    """A gateway gets everything. A worker's tensors wait until it has a stage. Raises UserError."""
    replica = _place(folder, charter, own_copy)
    what = (
        f"Checking {own_copy}"
        if own_copy
        else "Fetching the model" + ("" if replica.is_whole else "'s tokenizer")
    )
    with closing(Registrars(folder.worker.registrar_context())) as registrars:
        fetcher = Fetcher(replica, registrars, folder.worker.gateways)
        try:
            await asyncio.to_thread(fetcher.lay_out, partial(terminal.wait, what))
        finally:
            fetcher.cancelled = True
    return replica


def _place(folder: Folder, charter: Charter, own_copy: Path | None) -> Replica:
    """Says where each file goes, and makes way for it."""
    is_gateway = folder.node_authority.exists()
    root = (
        folder.files / hashlib.sha256(msgspec.json.encode(charter.digests, order="sorted")).hexdigest()[:16]
    )
    for other in folder.files.glob("*"):
        if other != root:
            shutil.rmtree(other)  # The cluster has changed its model.
    for name, file in charter.files.items():
        if file.has_tensors:
            original = own_copy and _counterpart(own_copy.absolute(), charter, name)
            _link(root / name, original)
    names = (*charter.files, charter.model, charter.drafter, *charter.file_options.values())
    return Replica(charter, {name: str(root / name) for name in names}, is_whole=is_gateway or bool(own_copy))


def _counterpart(own_copy: Path, charter: Charter, name: str) -> Path:
    """The file of the operator's own copy that should be the same as the charter's `name`."""
    if name == charter.model:
        path = own_copy
    else:
        path = (own_copy if own_copy.is_dir() else own_copy.parent) / PurePosixPath(name).name
    if not path.is_file() or path.stat().st_size != charter.files[name].size_bytes:
        raise UserError(f"{path} is not a copy of the cluster's {name}; leave out --model")
    return path


def _link(path: Path, original: Path | None) -> None:
    if original or path.is_symlink():
        path.unlink(missing_ok=True)
    if original:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(original)
