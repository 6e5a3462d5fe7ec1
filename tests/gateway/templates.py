"""Small chat templates that write tool calls as each family of models does, and a toy that can fill in."""

import json
import shutil
from pathlib import Path

from relay.model.checkpoint import TOY
from relay.model.token_bytes import piece_of

_TURNS = """\
{%- if tools %}# tools: {{ tools | tojson }}
{% endif %}
{%- for message in messages %}# {{ message.role }}:
{% if message.reasoning_content %}<think>{{ message.reasoning_content }}</think>{% endif %}
{{- message.content }}
{%- for call in message.tool_calls %}CALL{% endfor %}<|endoftext|>
{% endfor %}
{%- if add_generation_prompt %}# assistant:
{% if reasoning_effort == 'high' %}<think>
{% endif %}{% endif %}"""

QWEN = _TURNS.replace("CALL", "<tool_call>\n{{ call.function | tojson }}\n</tool_call>")
QWEN_CODER = _TURNS.replace(
    "CALL",
    "<tool_call>\n<function={{ call.function.name }}>\n"
    "{% for name, value in call.function.arguments | items %}"
    "<parameter={{ name }}>\n{{ value }}\n</parameter>\n"
    "{% endfor %}</function>\n</tool_call>",
)
LLAMA = """\
{%- if tools %}{{ tools | tojson }}{% endif %}
{%- for message in messages %}<|start_header_id|>{{ message.role }}: {{ message.content }}
{%- if message.tool_calls | length > 1 %}{{ raise_exception("One call at a time.") }}{% endif %}
{%- for call in message.tool_calls %}
{"name": "{{ call.function.name }}", "parameters": {{ call.function.arguments | tojson }}}
{%- endfor %}
{% endfor %}"""
# It asks for calls, but shows only a reply's text. With thinking off, each reply opens with an empty thought.
SMOLLM3 = """\
{%- set opening = '# assistant:\\n' + ('<think>\\n\\n</think>\\n' if enable_thinking is false else '') %}
{%- if tools %}# tools: {{ tools | tojson }} Put each call between <tool_call> and </tool_call>.
{% endif %}
{%- for message in messages %}
{{- opening if message.role == 'assistant' else '# user:\\n' }}{{ message.content.lstrip('\\n') }}
{% endfor %}
{%- if add_generation_prompt %}{{ opening }}{% endif %}"""

# Each has a habit of some real template's.
CARELESS = {
    "keeps the last system message": """{% set found = namespace(system='') %}
{% for m in messages if m.role == 'system' %}{% set found.system = m.content %}{% endfor %}{{ found.system }}
{% for m in messages if m.role != 'system' %}{{ m.role }}: {{ m.content }}{% endfor %}""",
    "knows no system": "{% for m in messages if m.role != 'system' %}{{ m.content }}{% endfor %}",
    "skips later system messages": QWEN.replace(
        "in messages", "in messages if message.role != 'system' or message == messages[0]"
    ),
    "drops the text beside a call": LLAMA.replace(
        "message.content", "'' if message.tool_calls else message.content"
    ),
    "shows one call": QWEN.replace("in message.tool_calls", "in (message.tool_calls or [])[:1]"),
    "shows tools only after a system message": QWEN.replace(
        "if tools", "if tools and messages[0].role == 'system'"
    ),
    "needs parameters": QWEN.replace(
        "{{ tools | tojson }}",
        "{% for tool in tools %}{{ tool.function.name }}({{ tool.function.parameters.properties | join }}) "
        "{{ tool.function.description + '' }}{% endfor %}",
    ),
}


END_OF_CALL = 4092  # In `write_coder`, one token closes a value and its call. No text is encoded to it.


def write_coder(folder: Path) -> Path:
    """The toy, with its last tokens renamed to that one, and to Qwen's marks for fill-in."""
    shutil.copytree(TOY, folder)
    marks = {"<|fim_prefix|>": 4093, "<|fim_suffix|>": 4094, "<|fim_middle|>": 4095}
    spec = json.loads((folder / "tokenizer.json").read_text())
    kept = {text: at for text, at in spec["model"]["vocab"].items() if at < END_OF_CALL}
    spec["model"]["vocab"] = (
        kept | {piece_of(b"\n</parameter>\n</function>\n</tool_call>"): END_OF_CALL} | marks
    )
    spec["model"]["merges"] = spec["model"]["merges"][:-4]
    spec["added_tokens"] += [spec["added_tokens"][0] | {"id": at, "content": m} for m, at in marks.items()]
    (folder / "tokenizer.json").write_text(json.dumps(spec))
    return folder
