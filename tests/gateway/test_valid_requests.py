"""What the vendors' schemas and other servers allow is honoured, or else named as ignored."""

import json

import pytest
from openai.types.chat import ChatCompletion
from openai.types.responses import Response

from relay.front.prompt.served_model import ServedModel
from relay.front.routes import ROUTES
from relay.gateway.errors import ApiError
from tests.gateway.conversations import CHECKPOINT, HELLO, prompt
from tests.gateway.conversations import served as served
from tests.gateway.readings import connect
from tests.gateway.scripted import ScriptedGateway

MODEL = ServedModel(CHECKPOINT)
CHAT, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/responses", "/v1/messages"
BASES = {
    CHAT: {"messages": HELLO},
    RESPONSES: {"input": HELLO},
    MESSAGES: {"messages": HELLO, "max_tokens": 2},
}
LS = {"name": "ls", "input_schema": {"type": "object"}}


def parse(route: str, **fields):
    return ROUTES[route].prepare(json.dumps(BASES[route] | fields).encode(), MODEL, None)


def calling(name: str, arguments: dict) -> ScriptedGateway:
    gateway = ScriptedGateway(MODEL)
    gateway.says(f"<tool_call>\n{json.dumps({'name': name, 'arguments': arguments})}\n</tool_call>")
    return gateway


@pytest.mark.parametrize(
    ("route", "fields", "ignored"),
    [
        (CHAT, {"top_p": 0, "max_tokens": 2.0, "stop": [""], "verbosity": "medium", "store": False}, ""),
        (CHAT, {"verbosity": "low", "store": True, "priority": 3}, "store verbosity"),
        (
            CHAT,
            {"reasoning": {"max_tokens": 9}, "thinking_budget": 9},
            "reasoning.max_tokens thinking_budget",
        ),
        (RESPONSES, {"text": {"verbosity": "low"}, "truncation": "auto"}, "text.verbosity truncation"),
        (RESPONSES, {"reasoning": {"context": "all_turns"}}, "reasoning.context"),
        (RESPONSES, {"context_management": [{"type": "compaction"}]}, "context_management"),
        (
            RESPONSES,
            {"tools": [{"type": "function", "name": "ls", "output_schema": {"type": "object"}}]},
            "tools.output_schema",
        ),
        (MESSAGES, {"tools": [LS | {"allowed_callers": ["direct"], "cache_control": {}}]}, ""),
        (MESSAGES, {"tools": [LS, {"type": "web_search_20250305"}]}, "tools.web_search_20250305"),
        (MESSAGES, {"context_management": {"edits": [{"type": "clear_thinking_1", "keep": "all"}]}}, ""),
        (
            MESSAGES,
            {"context_management": {"edits": [{"type": "compact_1"}]}},
            "context_management.compact_1",
        ),
    ],
)
def test_what_is_asked_for_and_not_done_is_named(route, fields, ignored):
    assert parse(route, **fields).options.ignored == tuple(ignored.split())


@pytest.mark.parametrize(
    "fields",
    [
        {"temprature": 1},
        {"past.id": 1},
        {"mode": "a"},
        {"cache_salt": "a"},
        {"reasoning_format": "none"},
        {"separate_reasoning": False},
    ],
)
def test_a_field_that_may_change_the_answer_is_still_refused(fields):
    with pytest.raises(ApiError) as refusal:
        parse(CHAT, **fields)

    assert (refusal.value.code, refusal.value.param) == ("unsupported_parameter", *fields)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"enable_thinking": False}, "False,"),
        ({"enable_thinking": False, "reasoning_effort": "high"}, "False,high"),
        ({"thinking": {"type": "enabled", "budget_tokens": 99}}, "True,"),
        ({"thinking": {"type": "disabled"}}, "False,"),
        ({"think": True}, "True,"),
        ({"thinking_budget": 0}, "False,"),
        ({"reasoning_budget": -1}, ","),
        ({"reasoning": {"max_tokens": 99}}, "True,"),
        ({"think": "low"}, "True,low"),
        ({"reasoning": {"effort": "none"}}, "False,none"),
        ({"reasoning": {"effort": "none"}, "reasoning_effort": "high"}, "False,none"),
        ({"reasoning": {"effort": "high"}, "think": "none"}, "False,none"),
        ({"thinking": {"type": "enabled", "budget_tokens": 0}}, "False,"),
        ({"reasoning": {"enabled": True}}, "True,"),
        ({"think": False, "chat_template_kwargs": {"enable_thinking": True}}, "True,"),
    ],
)
def test_every_servers_switch_for_thinking_reaches_the_template(served, fields, expected):
    model = served("{{ messages[0].content }}{{ enable_thinking }},{{ reasoning_effort }}")

    assert prompt(model, **fields) == "hi" + expected


def test_glms_switch_for_past_thoughts_reaches_the_template(served):
    model = served("{{ messages[0].content }}{{ clear_thinking }}")

    assert prompt(model, thinking={"type": "enabled", "clear_thinking": False}) == "hiFalse"


@pytest.mark.parametrize(("keep", "shown"), [(None, "CD"), (2, "BCD"), ("all", "ABCD")])
def test_old_thoughts_are_cleared_on_request(served, keep, shown):
    def reply(thought: str, *more: dict) -> dict:
        return {"role": "assistant", "content": [{"type": "thinking", "thinking": thought}, *more]}

    said, call = {"type": "text", "text": "so"}, {"type": "tool_use", "id": "a", "name": "ls", "input": {}}
    result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "a", "content": "x"}]}
    history = [
        *HELLO,
        reply("A", said),
        *HELLO,
        reply("B", said),
        *HELLO,
        reply("C", call),
        result,
        reply("D", call),
        result,
    ]
    edit = {
        "type": "clear_thinking_20251015",
        "keep": {"type": "thinking_turns", "value": 2} if keep == 2 else keep,
    }
    model = served("{% for m in messages %}{{ m.content }}{{ m.reasoning_content }}{% endfor %}")
    body = BASES[MESSAGES] | {"messages": history, "context_management": {"edits": [edit]}}

    request = ROUTES[MESSAGES].prepare(json.dumps(body).encode(), model, None)

    assert "".join(char for char in model.decode(request.prompts[0].job.prompt) if char in "ABCD") == shown


@pytest.mark.parametrize(
    ("route", "edits"),
    [
        (RESPONSES, [{"type": "compaction", "compact_threshold": 2}]),
        (
            MESSAGES,
            {"edits": [{"type": "compact_20260112", "trigger": {"type": "input_tokens", "value": 2}}]},
        ),
    ],
)
def test_a_history_that_an_edit_should_have_shortened_is_refused(route, edits):
    with pytest.raises(ApiError) as refusal:
        parse(route, context_management=edits)

    assert (refusal.value.code, refusal.value.param) == ("context_length_exceeded", "context_management")


def test_a_chat_may_call_a_custom_tool():
    ask = {"model": "toy", "messages": HELLO, "tools": [{"type": "custom", "custom": {"name": "patch"}}]}
    chats = calling("patch", {"input": 'a "b"\n'}).gpt.chat.completions

    (call,) = chats.create(**ask).choices[0].message.tool_calls
    (delta,) = (
        each for chunk in chats.create(**ask, stream=True) for each in chunk.choices[0].delta.tool_calls or ()
    )

    assert call.custom.model_dump() == delta.custom == {"name": "patch", "input": 'a "b"\n'}


def test_a_chat_that_offers_functions_gets_a_function_call():
    ask = {"model": "toy", "messages": HELLO, "functions": [{"name": "ls"}], "function_call": {"name": "ls"}}
    chats = calling("ls", {}).gpt.chat.completions

    with chats.stream(**ask) as stream:
        choices = [chats.create(**ask).choices[0], stream.get_final_completion().choices[0]]

    for choice in choices:
        assert (choice.finish_reason, choice.message.tool_calls) == ("function_call", None)
        assert (choice.message.function_call.name, choice.message.function_call.arguments) == ("ls", "{}")


@pytest.mark.parametrize(
    ("tool", "field", "arguments"),
    [
        ({"type": "shell"}, "action", {"commands": ["ls"]}),
        ({"type": "local_shell"}, "action", {"command": ["ls"]}),
        ({"type": "apply_patch"}, "operation", {"type": "delete_file", "path": "a"}),
        ({"type": "tool_search", "execution": "client"}, "arguments", {"query": "a"}),
    ],
)
def test_a_built_in_tool_is_called_by_its_own_item_which_can_be_sent_back(tool, field, arguments):
    gateway = calling(tool["type"], arguments)

    reply = gateway.http.post(RESPONSES, json={"input": HELLO, "tools": [tool]}).json()
    with gateway.gpt.responses.stream(model="toy", input=HELLO, tools=[tool]) as stream:
        (streamed,) = stream.get_final_response().output
    events = gateway.http.post(RESPONSES, json={"input": HELLO, "tools": [tool], "stream": True}).text
    opened = json.loads(events.partition("response.output_item.added\ndata: ")[2].partition("\n")[0])

    Response.model_validate(reply | {"output": [opened["item"]]})
    (item,) = Response.model_validate(reply).output
    assert item.type == streamed.type == f"{tool['type']}_call"
    assert arguments.items() <= reply["output"][0][field].items()
    later = parse(RESPONSES, input=[*HELLO, *reply["output"]], tools=[tool])
    assert (
        json.dumps(arguments)[1:] in MODEL.decode(later.prompts[0].job.prompt) and not later.options.ignored
    )


def test_a_built_in_tools_call_that_lacks_an_argument_is_an_error():
    reply = calling("shell", {}).http.post(RESPONSES, json={"input": HELLO, "tools": [{"type": "shell"}]})

    assert reply.json()["error"]["code"] == "invalid_tool_call"


def test_anthropics_editor_is_described_to_the_model():
    tools = [{"type": "text_editor_20250728", "name": "str_replace_based_edit_tool"}]

    assert "old_str" in MODEL.decode(parse(MESSAGES, tools=tools).prompts[0].job.prompt)


def test_replies_have_the_fields_that_openais_schema_requires():
    (gateway := ScriptedGateway(MODEL)).says("Hi.")

    chat = gateway.http.post(CHAT, json=BASES[CHAT] | {"logprobs": True}).json()
    response = gateway.http.post(RESPONSES, json=BASES[RESPONSES]).json()

    ChatCompletion.model_validate(chat)
    assert (
        chat["choices"][0]["message"]["annotations"] == [] and not chat["choices"][0]["logprobs"]["refusal"]
    )
    assert response["access_programs"] is None


@pytest.mark.parametrize(
    "user_id",
    [
        '{"device_id":"DEVICE","account_uuid":"","session_id":"SESSION"}',
        "user_DEVICE_account__session_SESSION",
    ],
)
def test_claude_codes_sessions_are_one_tenant_and_its_devices_are_not(user_id):
    def tenant(device: str, session: str, **fields) -> str:
        named = user_id.replace("DEVICE", device * 64).replace("SESSION", session * 36)
        return parse(MESSAGES, metadata={"user_id": named}, **fields).tenant

    assert tenant("a", "1") == tenant("a", "2") != tenant("b", "1")
    assert tenant("a", "1", user="ann") == parse(MESSAGES, metadata={"user_id": "ann"}).tenant == "ann"


@pytest.mark.parametrize(
    "user_id",
    [
        '{"device_id": "kiosk", "customer": "WHO"}',
        '{"device_id": "kiosk", "account_uuid": "WHO", "session_id": "1"}',
        "user_ab_account_WHO_session_1",
    ],
)
def test_two_people_at_one_device_are_two_tenants(user_id):
    first, second = (parse(MESSAGES, metadata={"user_id": user_id.replace("WHO", who)}) for who in "12")

    assert first.tenant != second.tenant


@pytest.mark.parametrize(
    "user_id",
    ["x" * 257, json.dumps({"device_id": "x" * 256, "account_uuid": "ann", "session_id": "1"}), "ann\ud800"],
)
def test_a_name_that_would_be_taken_for_another_is_refused_unless_a_key_names_the_tenant(user_id):
    body = json.dumps(BASES[MESSAGES] | {"metadata": {"user_id": user_id}}).encode()

    with pytest.raises(ApiError, match="a tenant's name"):
        ROUTES[MESSAGES].prepare(body, MODEL, None)
    assert ROUTES[MESSAGES].prepare(body, MODEL, "acme").tenant == "acme"


@pytest.mark.parametrize("route", BASES)
def test_no_route_merges_names_that_differ_in_half_a_character(route):
    with pytest.raises(ApiError, match="a tenant's name"):
        parse(route, user="ann\ud800")
    assert parse(route, user="ann\ufffd").tenant == "ann\ufffd"


@pytest.mark.parametrize("route", BASES)
def test_a_priority_or_a_tier_ranks_the_job(route):
    asked = {}, {"priority": 7, "service_tier": "flex"}, {"service_tier": "priority"}, {"priority": -(2**40)}

    assert [parse(route, **fields).prompts[0].job.priority for fields in asked] == [0, 7, -1, -(2**31)]


def test_a_choice_may_hold_the_character_del():
    request = parse(RESPONSES, input=HELLO, structured_outputs={"choice": ["a\x7f"]})

    state = MODEL.engines.start(request.prompts[0].job.sampling.grammar)
    assert state.after(MODEL.encode("a\x7f")).allows(*MODEL.end_tokens)


def test_a_required_value_that_no_listed_uri_fits_is_refused_at_once():
    schema = {"type": "object", "properties": {"p": {"format": "uri", "enum": ["a b"]}}, "required": ["p"]}

    reply = ScriptedGateway(MODEL).http.post("/v1/completions", json={"prompt": "a", "guided_json": schema})

    assert reply.status_code == 400 and "allows no value" in reply.text


@pytest.mark.parametrize("route", ["/props", "/tokenizer_info"])
def test_the_only_model_is_not_described_under_anothers_name(cluster, route):
    with connect(cluster.url) as http:
        own = http.get("/v1/models").json()["data"][0]["id"]

        assert [http.get(route, params={"model": name}).status_code for name in (own, "x")] == [200, 404]


def test_an_echo_of_no_tokens_meets_its_tenants_limits(monkeypatch):
    async def refuse(*_):
        raise ApiError(429, "rate_limit_exceeded", "Over the limit.")

    gateway = ScriptedGateway(MODEL)
    monkeypatch.setattr(gateway, "start", refuse)  # Limits are checked as a stream starts.

    reply = gateway.http.post("/v1/completions", json={"prompt": "x", "echo": True, "max_tokens": 0})

    assert reply.status_code == 429
