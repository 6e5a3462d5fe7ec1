# A conversation's wording is learned from its template

**Conclusion.** Which rewordings a chat template needs is found once, from 14 short probes, and every conversation gets those. A late system note that the template
would refuse, drop or move goes at the end of the turn before it. So a new message no longer changes how earlier ones are worded, and a note costs no cache and no thoughts.

## The problem

Agents add system notes in the middle of a turn. Relay searched 27 wordings for the first that showed the whole conversation, anew for each request. That had three faults.

- A note that the template refused became a user's turn. Qwen3.5's and MiniMax's templates show thoughts only after the last user's turn, so all of the turn's were dropped.
- The search asked only whether anything was left out. DeepSeek's template leaves nothing out: it moves every system message to the top.
- One message could change the wording of all before it. Mistral Nemo's template shows the system message only if a user speaks last, so it jumped between the first turn and the last.

Four calls, and then a fifth with a note after its result, through Messages, in the toy's tokens:

| template | of the last prompt, still shared: before | now | of 5 thoughts: before | now |
|---|---|---|---|---|
| Qwen3.5 | 27% | 100% | 0 | 5 |
| MiniMax M2 | 19% | 100% | 0 | 5 |
| DeepSeek V3.1 | 12% | 99.9% | never shown | |
| Mistral Nemo | 0.2% | 99.9% | never shown | |
| Mistral Small 3.2 | 99.9% | 99.9% | never shown | |
| gpt-oss, GLM-4.6 | 100% | 100% | 5 | 5 |

## Options

Only the last was built. The others were dropped on paper.

- **Append every late note, under every template.** It is the least code. But most templates show a note in place, with a system message's authority, and their prompts would stop being those of `transformers`.
- **Keep the search, and render the conversation without its last message too,** to see what moved. That doubles each try, and the answer still depends on the conversation, so it can change a turn later.
- **Search for one wording that fits one long probe.** The old wordings coupled their changes: giving a note to the user also merged all neighbours, and splitting parallel calls also moved the text beside them. A template would get changes that it does not need.
- **Independent fixes, each with probes of its own** (`_PROBES` in `front/prompt/rewording.py`). A fix is needed if a probe fails without it and passes with it. A probe that ends in a note must also leave the text before it alone.

The order of the probes matters. Mistral's demand that turns alternate is waived last: once it is, two users' turns in a row pass, and the model would see a form that it was not trained on.
A result without its call has no probe, since its fix also takes results that merely lack an id. It stays a last resort, for the conversation that needs it.

For Nemo, the system message could stay in the first user's turn for good. That would keep more than the template does in a chat without tools, but would not be its prompt. It now stays with the last user's turn, where the template has it.

After a tool's result, a note is put in `<system-reminder>` tags, as Claude Code does itself, or a model would take it for the end of a file. Claude Code also sends such
text beside results, in the user's message. That goes at the end of the result under every template, since a user could type it ([S22](bugs/s22-user-types-a-system-message.md)).

## What changed elsewhere

Over llama.cpp's 82 templates and 18 shapes of conversation, no prompt loses a message, none is newly refused, and no format of calls changed. Prompts changed only where there is a second system
message, under Mistral's where the assistant speaks first, and under Nemo's where calls follow a later user's turn. The comparison used the toy's tokenizer. No trained model of these families was run.

A request with 500 calls and a note took 217 to 406 ms to prepare under seven templates, against 181 to 898 ms: most now fit at the first try. It was slower under DeepSeek's (353 against 181 ms)
and GLM's (386 against 285), which fitted at once before. Those are medians of three on a busy machine, where a short request's time varied twofold either way.

## What is left

A note straight after the assistant's final reply becomes the user's turn under these templates, since no turn is open. It costs what a user's message costs.

How tools are shown is still chosen by the conversation, since it depends on their schemas. So a template that lists tools, but cannot show a past call, is reworded whole at the first call, once.
Of llama.cpp's templates, only llm-jp 4.1's was seen to do that.
