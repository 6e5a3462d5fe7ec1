"""Finds a model's chat templates, wherever `transformers` would.

A model may name several. Only two are ever chosen unasked: `tool_use` for a chat that has tools, and
`default` for any other.
"""

import re
from collections.abc import Mapping
from pathlib import Path

from relay.errors import UserError
from relay.system.user_files import parse_json, read_json, read_text

DEFAULT, TOOL_USE = "default", "tool_use"
JINJA_FILES = "chat_template.jinja", *(f"additional_chat_templates/{n}.jinja" for n in (DEFAULT, TOOL_USE))
PROCESSOR_FILES = "processor_config.json", "chat_template.json"  # Models that also take images have these.
MAX_FILE_BYTES = 2**26  # Far above any `tokenizer_config.json`, and below a model that was given by mistake.
_STARTS_AS_JSON = re.compile(r'\s*(\[\s*)?(\{\s*)?"')
# A key of YAML, TOML or JSON before any of Jinja's tags, or the start of RTF.
_WRAPPER = re.compile(r"""(?:(?!\{[{%#]).)*?\b(chat_)?template["']?\s*[:=]|\{\\rtf""", re.DOTALL)

Templates = dict[str, str]  # By name.


def tokenizers_templates(folder: Path, settings: Path) -> Templates:
    """Files replace all that the settings hold, except a default that they would leave the model without."""
    files = (folder / name for name in JINJA_FILES)
    held = {TOOL_USE if f.stem == TOOL_USE else DEFAULT: _held_in(f) for f in files if f.is_file()}
    sources = {name: templates[DEFAULT] for name, templates in held.items() if DEFAULT in templates}
    return sources if DEFAULT in sources else _in_json(settings) | sources


def folders_templates(folder: Path, settings: Path) -> Templates:
    """Relay reads only text, so the tokenizer's come before those of a processor of images."""
    templates = tokenizers_templates(folder, settings)
    for name in PROCESSOR_FILES:
        if DEFAULT not in templates:
            templates = _in_json(folder / name) | templates
    return templates


def templates_in(file: Path) -> Templates:
    """For `--chat-template`: Jinja, or any JSON in which a model keeps it. Raises UserError."""
    templates = _held_in(file)
    if not templates or not all("messages" in source for source in templates.values()):
        raise UserError(f"{file} holds no chat template that uses `messages`; check --chat-template")
    return templates


def _held_in(file: Path) -> Templates:
    """Any text is valid Jinja, so what came along with a copied template would be in every prompt."""
    if file.is_file() and file.stat().st_size > MAX_FILE_BYTES:
        raise UserError(f"{file} is too large to hold a chat template")
    given = text = read_text(file)
    if file.suffix.lower() in (".yaml", ".yml", ".toml", ".rtf"):
        raise UserError(f"{file} is neither Jinja nor JSON; save the bare template as a .jinja file")
    if _STARTS_AS_JSON.match(text) or (file.suffix.lower() == ".json" and '"chat_template"' in text):
        parsed = parse_json(text, file)
        given = parsed.get("chat_template", parsed) if isinstance(parsed, dict) else parsed
    elif _WRAPPER.match(text):
        raise UserError(
            f"{file} has a template inside other settings; save the bare template as a .jinja file"
        )
    elif "%}\\n" in text and "\n" not in text.strip():
        raise UserError(f"{file} still has JSON's escapes, such as \\n; use the JSON file itself")
    elif text.lstrip().lower().startswith(("```", "<!doctype html", "<html")):
        raise UserError(f"{file} is a web page or a block of Markdown; save the bare template")
    return by_name(given, file)


def by_name(given: object, origin: Path) -> Templates:
    """From one template, a list of names and templates, or a mapping."""
    if isinstance(given, list) and all(isinstance(entry, dict) for entry in given):
        given = {entry.get("name"): entry.get("template") for entry in given}
    named = given if isinstance(given, Mapping) else {DEFAULT: given}
    chosen = {name: named[name] for name in (DEFAULT, TOOL_USE) if named.get(name)}
    if not all(isinstance(source, str) for source in chosen.values()):
        raise UserError(f"the chat template in {origin} is not text")
    # `transformers` keeps a file's byte order mark, and saves it on into JSON and GGUF files.
    return {name: str(source).replace("\ufeff", "") for name, source in chosen.items()}


def _in_json(file: Path) -> Templates:
    return by_name(read_json(file).get("chat_template"), file)
