"""Makes a build such as the next release might be, for trying an upgrade of one machine at a time.

It speaks one more protocol and has one more option. Each record and message that may gain a field has one.
"""

import ast
import shutil
from importlib import import_module
from pathlib import Path

from msgspec import Struct

import relay
from relay.cluster.protocols import SPOKEN
from relay.options import LiveOptions, ServingOptions

SOURCE = Path(relay.__file__).parent
EDITED = (
    "accounts",
    "agent",
    "cluster",
    "control",
    "coordinator",
    "front",
    "gateway",
    "placement",
    "ring",
    "store",
    "options.py",
)


def later_build(folder: Path, *, gives_other_tokens: bool = False) -> dict[str, str]:
    """Returns the environment in which `relay` is that build."""
    (root := folder / "relay").mkdir(parents=True)
    for each in SOURCE.iterdir():
        if each.name in EDITED:
            (shutil.copytree if each.is_dir() else shutil.copy)(each, root / each.name)
        elif each.name != "__pycache__":
            (root / each.name).symlink_to(each)  # With its compiled kernels.
    for path in (each for each in root.rglob("*.py") if not each.is_symlink()):
        _add_fields(path, ".".join(path.relative_to(folder).with_suffix("").parts))
    with (root / "cluster" / "protocols.py").open("a") as file:
        file.write(f"\nSPOKEN = Protocols({SPOKEN.newest}, {SPOKEN.newest + 1})\n")
        file.write(f"EDITION += {int(gives_other_tokens)}\n")
    return {"PYTHONPATH": str(folder)}


def _add_fields(path: Path, module: str) -> None:
    tree = ast.parse(path.read_text())
    classes = (each for each in tree.body if isinstance(each, ast.ClassDef))
    if growing := [each for each in classes if _may_grow(getattr(import_module(module), each.name))]:
        for each in growing:
            each.body += ast.parse(f"new_in_{each.name.lower().strip('_')}: int = 0").body
        path.write_text(ast.unparse(tree))


def _may_grow(kind: type) -> bool:
    if issubclass(kind, Struct):
        return not (kind.__struct_config__.forbid_unknown_fields or kind.__name__.startswith("_"))
    return kind in (LiveOptions, ServingOptions)
