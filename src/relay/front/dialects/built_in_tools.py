"""Tools that a request names by their type, since OpenAI's and Anthropic's own models know them.

One that the client runs is shown to the model as a function, with the schema below. One that the vendor's
servers would run is *hosted*, and Relay has none of those.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, TypeVar, get_args

from pydantic import BeforeValidator

from relay.front.body.bodies import JsonObject
from relay.front.body.fields import Body, unsupported
from relay.gateway.errors import bad_field

Tool = TypeVar("Tool")

# Agents offer these beside their own tools, unasked. And with every tool shown, none has to be searched for.
_DISPENSABLE = ("web_search", "tool_search")
_TEXT, _NUMBER = {"type": "string"}, {"type": "integer"}
_TEXTS = {"type": "array", "items": _TEXT}


class BuiltIn(NamedTuple):
    description: str
    parameters: JsonObject
    field: str = ""  # Of the item that a call is in Responses: where its arguments go.
    implied: Mapping[str, object] = {}  # Arguments that its item needs, and the model does not write.
    beside: Mapping[str, object] = {}  # Likewise, the item's other fields.
    blank: Mapping[str, object] = {}  # The arguments of a call that is not finished. SDKs check those too.

    def item(self, arguments: Mapping[str, object]) -> JsonObject:
        return {self.field: {**self.implied, **arguments}, **self.beside}


def _object(*required: str, **properties: object) -> JsonObject:
    return {"type": "object", "properties": properties, "required": list(required)}


def _editor(*commands: str, **more: object) -> JsonObject:
    return _object(
        "command",
        command={"type": "string", "enum": ["view", "create", "str_replace", "insert", *commands]},
        path=_TEXT,
        view_range={"type": "array", "items": _NUMBER},
        file_text=_TEXT,
        old_str=_TEXT,
        new_str=_TEXT,
        insert_line=_NUMBER,
        insert_text=_TEXT,
        **more,
    )


_EDITS = (
    "view shows a path, or a view_range of its lines. create writes file_text. "
    "str_replace puts new_str in place of old_str, which must occur once. "
    "insert adds insert_text after insert_line."
)

ANTHROPICS = {
    "bash": BuiltIn(
        "Runs a command in a shell that keeps its state, or restarts that shell.",
        _object(command=_TEXT, restart={"type": "boolean"}),
    ),
    "text_editor": BuiltIn(f"Reads and edits files. {_EDITS}", _editor()),
    "memory": BuiltIn(
        f"Keeps your notes between conversations, as files under /memories. {_EDITS} "
        "delete removes a path, and rename moves old_path to new_path.",
        _editor("delete", "rename", old_path=_TEXT, new_path=_TEXT),
    ),
}
OPENAIS = {
    "shell": BuiltIn(
        "Runs shell commands, in order.",
        _object("commands", commands=_TEXTS, timeout_ms=_NUMBER, max_output_length=_NUMBER),
        "action",
        blank={"commands": []},
    ),
    "local_shell": BuiltIn(
        "Runs a program. The command is its name and its arguments.",
        _object("command", command=_TEXTS, timeout_ms=_NUMBER, working_directory=_TEXT),
        "action",
        implied={"type": "exec", "env": {}},
        blank={"command": []},
    ),
    "apply_patch": BuiltIn(
        "Creates, changes or deletes a file. In a diff, each hunk opens with a line @@, "
        "and each of its lines with +, - or a space. A new file's diff has only lines with +.",
        _object(
            "type",
            "path",
            type={"type": "string", "enum": ["create_file", "update_file", "delete_file"]},
            path=_TEXT,
            diff=_TEXT,
        ),
        "operation",
        blank={"type": "update_file", "path": "", "diff": ""},
    ),
    "tool_search": BuiltIn(
        "Finds more tools.", _object("query", query=_TEXT), "arguments", beside={"execution": "client"}
    ),
}


class HostedTool(Body):
    type: Literal["hosted"]
    sent_type: str


def hosted(sent_type: str) -> HostedTool:
    return HostedTool(type="hosted", sent_type=sent_type).ignoring(sent_type)


def others_as_hosted(*bodies: type[Body]) -> BeforeValidator:
    known = {name for body in bodies for name in get_args(body.model_fields["type"].annotation)}

    def read(tool: Any) -> object:
        match tool:
            case {"type": "tool_search"} if tool.get("execution") != "client":
                return hosted("tool_search")
            case {"type": "shell", "environment": {"type": str(place)}} if place != "local":
                return hosted(f"shell in {place}")
            case {"type": str(kind)} if kind not in known:
                return hosted(kind)
        return tool

    return BeforeValidator(read)


def check_hosted(tools: Sequence[object]) -> None:
    """One that is dispensable is ignored, unless the request is for nothing else."""
    kinds = [tool.sent_type for tool in tools if isinstance(tool, HostedTool)]
    for kind in kinds:
        if not kind.startswith(_DISPENSABLE) or len(kinds) == len(tools):
            raise unsupported("tools", f"the type '{kind}'", "offer it as a function, and run it yourself")


def by_name(tools: Iterable[tuple[str, Tool]]) -> dict[str, Tool]:
    known: dict[str, Tool] = {}
    for name, tool in tools:
        if known.setdefault(name, tool) != tool:
            raise bad_field("tools", f"two different tools are named '{name}'")
    return known
