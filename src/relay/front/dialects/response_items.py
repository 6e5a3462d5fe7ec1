"""The items and tools in a request of `/v1/responses`. As in `content`, no type of item is refused."""

from typing import Annotated, Literal

from pydantic import BeforeValidator, Field

from relay.front.body.bodies import (
    FreeText,
    Function,
    JsonObject,
    NamedSchema,
    ReasoningOptions,
    ToolBody,
    ToolName,
)
from relay.front.body.content import Content, TextPart, as_text
from relay.front.body.fields import STORES_NOTHING, Body, PastBody, unsupported
from relay.front.dialects.built_in_tools import OPENAIS, HostedTool, others_as_hosted


class FunctionTool(Function):
    type: Literal["function"]


class CustomTool(FreeText):
    type: Literal["custom"]


class ToolNamespace(ToolBody):
    type: Literal["namespace"]
    name: ToolName
    description: str = ""
    tools: list[Annotated[FunctionTool | CustomTool, Field(discriminator="type")]]


class LocalEnvironment(ToolBody):
    type: Literal["local"]


class BuiltInTool(ToolBody):
    type: Literal["shell", "local_shell", "apply_patch", "tool_search"]
    environment: LocalEnvironment | None = None
    execution: Literal["client"] | None = None
    description: str | None = None
    parameters: JsonObject | None = None

    @property
    def name(self) -> str:
        return self.type


AnyTool = Annotated[
    FunctionTool | CustomTool | ToolNamespace | BuiltInTool | HostedTool,
    Field(discriminator="type"),
    others_as_hosted(FunctionTool, CustomTool, ToolNamespace, BuiltInTool),
]


class ToolReference(PastBody):
    type: str
    name: str | None = None  # A built-in tool has only its type.
    namespace: str | None = None


class TextFormat(NamedSchema):
    type: Literal["text", "json_object", "json_schema"]


class TextOptions(Body):
    format: TextFormat = TextFormat.of({"type": "text"})


class MessageItem(PastBody):
    type: Literal["message"]
    role: Literal["system", "developer", "user", "assistant"]
    content: Content


class ReasoningItem(PastBody):
    type: Literal["reasoning"]
    content: Content = ""
    summary: Content = ""


class CallItem(PastBody):
    substance = ("arguments", "input")
    type: Literal["function_call", "custom_tool_call"]
    call_id: str
    name: str
    namespace: str | None = None
    arguments: str | JsonObject = "{}"
    input: str | None = None  # Of a custom tool.


class CallOutputItem(PastBody):
    type: Literal["function_call_output", "custom_tool_call_output"]
    call_id: str = ""
    output: Content


class ToolsItem(PastBody):
    """More tools, from here on."""

    type: Literal["additional_tools", "tool_search_output"]
    tools: list[AnyTool]
    call_id: str | None = None  # Of the search that found them.
    role: str | None = None
    execution: str | None = None


class ToolEntry(PastBody):
    definition: AnyTool | None = None
    reference: ToolReference | None = None


class ToolChanges(PastBody):
    replace: list[ToolEntry] | None = None
    add: list[ToolEntry] = []
    remove: list[ToolReference] = []


class SettingsItem(PastBody):
    type: Literal["configuration_update"]
    reasoning: ReasoningOptions | None = None
    text: TextOptions | None = None
    tools: ToolChanges = ToolChanges()


_KNOWN = {"message", "reasoning", "additional_tools", "tool_search_output", "configuration_update"}
_KNOWN |= {"function_call", "custom_tool_call", "function_call_output", "custom_tool_call_output"}
_NOT_ARGUMENTS = {"type", "id", "call_id", "status", "caller"}
_ECHOED = {"max_output_length"}  # From the call, in its result.


def _as_known(item: object) -> object:
    """Any other tool's call becomes a function's, and any other item a message that tells of it."""
    if not isinstance(item, dict):
        return item
    kind = item.get("type") or ("item_reference" if item.keys() - {"type"} == {"id"} else "message")
    if not isinstance(kind, str) or kind in _KNOWN:
        return item | {"type": kind}
    if kind == "item_reference":
        raise unsupported("input", "a reference to an earlier item", STORES_NOTHING)
    name = kind.removesuffix("_output").removesuffix("_call")
    ignored = [] if name in OPENAIS else [kind]
    call_id = item.get("call_id") or (item.get("id") if kind == "local_shell_call_output" else None)
    rest = {field: value for field, value in item.items() if field not in _NOT_ARGUMENTS}
    if not isinstance(call_id, str):
        # Never the system's: it may hold a stranger's words, such as a remote server's list of tools.
        role: Literal["assistant", "user"] = "assistant" if kind.endswith("_call") else "user"
        return MessageItem(type="message", role=role, content=[as_text(item)])
    if kind.endswith("_output"):
        output = _result(rest, str(item.get("status") or ""))
        return CallOutputItem(type="function_call_output", call_id=call_id, output=output).ignoring(*ignored)
    arguments = rest.get(OPENAIS[name].field) if name in OPENAIS else rest
    written = arguments if name in OPENAIS and isinstance(arguments, dict) else as_text(arguments).text
    return CallItem(type="function_call", call_id=call_id, name=name, arguments=written).ignoring(*ignored)


def _result(fields: JsonObject, status: str) -> list[TextPart]:
    """All that a result says. That it is `completed` goes without saying, unless it says nothing else."""
    said = {name: each for name, each in fields.items() if each not in (None, "", []) and name not in _ECHOED}
    parts = [*filter(None, [said.pop("output", None), said])]
    if status not in ("", "completed"):
        parts.insert(0, f"Status: {status}")
    return [*map(as_text, parts or [status])]


Item = Annotated[
    MessageItem | ReasoningItem | CallItem | CallOutputItem | ToolsItem | SettingsItem,
    Field(discriminator="type"),
    BeforeValidator(_as_known),
]
