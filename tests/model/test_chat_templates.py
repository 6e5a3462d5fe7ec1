"""A folder's chat templates are those that `transformers` takes, and so are `--chat-template`'s."""

import json
import shutil
from pathlib import Path

import pytest

from relay.errors import UserError
from relay.front.body.bodies import Conversation
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.model.chat_templates import templates_in
from relay.model.checkpoint import TOY, open_checkpoint
from tests.model.gguf_writer import copy_gguf

MARK = "\N{ZERO WIDTH NO-BREAK SPACE}"
MESSAGES = [{"role": "user", "content": "Hi"}]
TOOLS = [{"type": "function", "function": {"name": "read", "description": "Reads.", "parameters": {}}}]
JINJA, NAMED = "chat_template.jinja", "additional_chat_templates/{}.jinja"


def template(name: str) -> str:
    return f"é {name}" + (
        "{% if tools %}{{ tools | tojson }}<tool_call>{% endif %}\n"
        "{% for m in messages %}\n# {{ m.role }}:\n{{ m.content }}\n{% endfor %}# assistant:\n"
    )


def listed(*names: str) -> list[dict[str, str]]:
    return [{"name": name, "template": template(f"listed {name}")} for name in names]


def folder_with(path: Path, in_settings: object, files: dict[str, str]) -> Path:
    folder = shutil.copytree(TOY, path / "model", ignore=shutil.ignore_patterns("sibling", "drafter*"))
    settings = json.loads((TOY / "tokenizer_config.json").read_text()) | {"chat_template": in_settings}
    for name, text in (files | {"tokenizer_config.json": json.dumps(settings)}).items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text, encoding="utf-8")
    return folder


def prompts(model: ServedModel) -> list[str]:
    chats = (Conversation.of({"messages": MESSAGES, "tools": tools}) for tools in (None, TOOLS))
    return [model.decode(render(chat, model).tokens) for chat in chats]


def as_json(name: str) -> str:
    return json.dumps({"chat_template": template(name)})


LAYOUTS = {
    "settings": (template("settings"), {}),
    "list": (listed("rag", "tool_use", "default"), {}),
    "mapping": ({"default": template("a"), "tool_use": template("b")}, {}),
    "file over list": (listed("default", "tool_use"), {JINJA: template("file")}),
    "named files": (None, {JINJA: template("a"), NAMED.format("tool_use"): template("b")}),
    "unused name": (None, {JINJA: template("a"), NAMED.format("rag"): template("b")}),
    "named default": (None, {JINJA: template("a"), NAMED.format("default"): template("b")}),
    "settings over json": (template("settings"), {"chat_template.json": as_json("json")}),
}


@pytest.mark.long
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_chat_gets_the_template_that_transformers_chooses(tmp_path, layout):
    from transformers import AutoTokenizer

    folder = folder_with(tmp_path, *LAYOUTS[layout])
    oracle = AutoTokenizer.from_pretrained(folder).apply_chat_template

    assert prompts(ServedModel(open_checkpoint(folder))) == [
        oracle(MESSAGES, tools=tools, tokenize=False, add_generation_prompt=True) for tools in (None, TOOLS)
    ]


@pytest.mark.long
@pytest.mark.parametrize(
    "names",
    [["chat_template.json"], ["processor_config.json"], ["chat_template.json", "processor_config.json"]],
)
def test_a_model_that_takes_images_has_its_processors_template(tmp_path, names):
    from transformers import ProcessorMixin

    folder = folder_with(tmp_path, None, {name: as_json(name) for name in names})
    theirs, _ = ProcessorMixin.get_processor_dict(folder)

    assert open_checkpoint(folder).chat_templates == {"default": theirs["chat_template"]}


def test_a_file_for_tools_alone_leaves_the_settings_their_default(tmp_path):
    folder = folder_with(tmp_path, template("a"), {NAMED.format("tool_use"): template("b")})

    assert [prompt[:3] for prompt in prompts(ServedModel(open_checkpoint(folder)))] == ["é a", "é b"]


@pytest.mark.parametrize("name", [NAMED.format("tool_use"), "chat_template.json"])
def test_joiners_are_sent_each_file_and_the_fingerprint_has_it(tmp_path, name):
    texts = [as_json(each) if name.endswith(".json") else template(each) for each in "ab"]
    first, second = (open_checkpoint(folder_with(tmp_path / str(n), None, {name: texts[n]})) for n in (0, 1))

    assert first.path / name in {extent.file for extent in first.header_extents}
    assert ServedModel(first).system_fingerprint != ServedModel(second).system_fingerprint


def test_a_gguf_file_has_its_named_templates_too(tmp_path):
    fields = {"tokenizer.chat_template": MARK + "default"}
    fields |= {f"tokenizer.chat_template.{name}": name for name in ("tool_use", "rag")}
    file = copy_gguf(min((Path(__file__).parent / "converted").rglob("*.gguf")), tmp_path / "a.gguf", fields)

    assert open_checkpoint(file).chat_templates == {"default": "default", "tool_use": "tool_use"}


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.jinja", MARK + template("a")),
        ("a.txt", MARK + template("a").replace("\n", "\r\n")),
        ("chat_template.json", as_json("a")),
        ("chat_template.json.txt", MARK + as_json("a")),
        ("tokenizer_config.json", json.dumps({"eos_token": "x", "chat_template": MARK + template("a")})),
        ("copied.jinja", json.dumps(template("a"))),
        ("list.json", json.dumps([{"name": "default", "template": template("a")}], indent=1)),
    ],
)
def test_the_options_file_gives_the_plain_files_prompts_however_it_was_saved(tmp_path, name, text):
    (tmp_path / "plain").write_text(template("a"), encoding="utf-8")
    (tmp_path / name).write_bytes(text.encode())

    plain, other = (ServedModel(open_checkpoint(), template=tmp_path / each) for each in ("plain", name))

    assert prompts(other) == prompts(plain)


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "holds no chat template"),
        (f"```jinja\n{template('a')}```\n".encode(), "Markdown"),
        (f"\n<!DOCTYPE html><pre>{template('a')}</pre>".encode(), "web page"),
        (b"chatml\n", "holds no chat template"),
        (b'{"eos_token": "x"}', "holds no chat template"),
        (b'{"chat_template": 3}', "is not text"),
        (template("a").encode("utf-16"), "save it as UTF-8"),
        (template("a").encode("cp1252"), "line 1 of .* is not UTF-8"),
        (as_json("a")[1:-1].encode(), "is not valid JSON"),
        (json.dumps(template("a"))[1:-1].encode(), "JSON's escapes"),
    ],
)
def test_a_file_that_is_no_template_is_refused_with_the_cause(tmp_path, content, cause):
    (tmp_path / "a.jinja").write_bytes(content)

    with pytest.raises(UserError, match=cause):
        templates_in(tmp_path / "a.jinja")


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("t.json", "// mine\n" + as_json("a")),
        ("t.json", 2 * MARK + as_json("a")),
        ("t.yaml", "chat_template: |\n  {{ messages[0].content }}"),
        ("t.txt", "name: mine\nchat_template: |\n  {{ messages[0].content }}"),
        ("t.conf", "[chat]\ntemplate = '{{ messages[0].content }}'"),
        ("t.jsonc", "// mine\n" + as_json("a")),
        ("t.jinja", "{\\rtf1 {{ messages[0].content }}}"),
    ],
)
def test_a_wrapper_that_cannot_be_read_never_reaches_a_prompt(tmp_path: Path, name: str, text: str) -> None:
    (tmp_path / name).write_text(text, encoding="utf-8")

    with pytest.raises(UserError, match=name):
        templates_in(tmp_path / name)
