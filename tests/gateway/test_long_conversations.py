"""An agent's conversation may have thousands of calls, and must still be rendered within a helper's limit."""

from itertools import product

import pytest

from relay.front.prompt.chat_template import ChatTemplate
from relay.front.prompt.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT, prompt
from tests.gateway.families import ALL, FOLDER, GPT_OSS, TOOLS
from tests.support.profiling import calls_made_by

CALL = {"id": "c", "type": "function", "function": {"name": "f", "arguments": {}}}
ASKED, RESULT = {"role": "user", "content": "Go."}, {"role": "tool", "tool_call_id": "c", "content": "ok"}


@pytest.mark.long
@ALL
def test_a_templates_work_grows_no_faster_than_its_past_calls(name):
    model = ServedModel(CHECKPOINT, template=FOLDER / f"{name}.jinja", context=10**6)

    def work(calls: int) -> int:
        messages = [ASKED, *[{"role": "assistant", "tool_calls": [CALL]}, RESULT] * calls]
        return calls_made_by(lambda: prompt(model, messages=messages, tools=TOOLS))

    work(1)  # This compiles it.
    assert work(200) < 4.2 * work(50)


def test_gpt_oss_gets_the_prompt_that_its_whole_scan_gives():
    source = (FOLDER / f"{GPT_OSS}.jinja").read_text()
    quick, whole = (
        ChatTemplate(source, {}),
        ChatTemplate(source.replace("[loop.index:]", "[ loop.index:]"), {}),
    )
    calling = [{"role": "assistant", "content": "", "thinking": "Hm.", "tool_calls": [CALL]}, RESULT]
    parts = [calling, [{"role": "assistant", "content": "Done."}], [ASKED]]

    for lead, *rest in product([[], [{"role": "system", "content": "Be brief."}]], *[parts] * 4):
        turns = [turn for part in (lead, *rest) for turn in part]
        assert quick.render(turns, _from_last_reply=1) == whole.render(turns)
