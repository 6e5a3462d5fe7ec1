"""Checks that no message or tool is lost from a prompt, under each of a folder's chat templates.

    python -m experiments.chat_templates llama.cpp/models/templates

It exits with 1 if anything is lost. A refusal loses nothing in silence, so it is only listed.
"""

import json
import re
import sys
from collections.abc import Iterator
from pathlib import Path

from relay.errors import UserError
from relay.front.body.bodies import Conversation, JsonObject
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.gateway.errors import ApiError
from relay.model.checkpoint import open_checkpoint

# A letter a message: System, Developer, User, Assistant, a Call, two calls in Parallel, a call With text,
# and a Tool's result.
SHAPES = ("U", "SU", "SSU", "SDU", "SUU", "SAU", "SUAU", "USU", "SUASU", "SUAAU", "SUAUD")
SHAPES_WITH_CALLS = ("SUCT", "SUWT", "SUPTT", "SUCTU", "SUCTAU", "SDUWTCTSU", "SUCTCTAUPTT")
ROLES = {"S": "system", "D": "developer", "U": "user", "T": "tool"}
PARAMETERS = {"type": "object", "properties": {"path": {"type": "string", "description": "Where."}}}


def conversations() -> Iterator[tuple[str, JsonObject]]:
    """Whatever must reach the prompt is a word like `kept_7_`."""
    tools = [{"function": {"name": "kept_0_", "description": "kept_1_", "parameters": PARAMETERS}}]
    for shape in SHAPES + SHAPES_WITH_CALLS:
        yield shape, {"messages": [*_messages(shape)]}
        yield f"{shape}+tools", {"messages": [*_messages(shape)], "tools": tools}
    yield "a bare tool", {"messages": [*_messages("U")], "tools": [{"function": {"name": "kept_0_"}}]}


def _messages(shape: str) -> Iterator[JsonObject]:
    words, unanswered = (f"kept_{number}_" for number in range(2, 99)), list[str]()
    for letter in shape:
        message: JsonObject = {"role": ROLES.get(letter, "assistant")}
        if letter not in "CP":
            message["content"] = next(words)
        for _ in range({"C": 1, "W": 1, "P": 2}.get(letter, 0)):
            function = {"name": next(words), "arguments": json.dumps({"path": next(words)})}
            unanswered.append(f"call{len(unanswered):05}")
            message.setdefault("tool_calls", []).append({"id": unanswered[-1], "function": function})
        yield message | ({"tool_call_id": unanswered.pop(0)} if letter == "T" else {})


def check(model: ServedModel) -> tuple[list[str], list[str]]:
    """The conversations that lose something, and those that are refused."""
    lossy, refused = [], []
    for name, body in conversations():
        try:
            prompt = model.decode(render(Conversation.of(body), model).tokens)
        except ApiError:
            refused.append(name)
            continue
        if any(word not in prompt for word in re.findall(r"kept_\d+_", json.dumps(body))):
            lossy.append(name)
    return lossy, refused


def main(folder: Path) -> None:
    checkpoint, files, losers, refusers = open_checkpoint(), sorted(folder.glob("*.jinja")), 0, 0
    for file in files:
        try:
            lossy, refused = check(ServedModel(checkpoint, template=file))
        except UserError as error:
            lossy, refused = [], [str(error)]
        losers, refusers = losers + bool(lossy), refusers + bool(refused)
        if lossy or refused:
            print(f"{file.stem}: loses in {' '.join(lossy) or 'none'}; refuses {' '.join(refused) or 'none'}")
    print(f"Of {len(files)} templates, {losers} lose something in silence, and {refusers} refuse something.")
    sys.exit(bool(losers) or not files)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
