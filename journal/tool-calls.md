# Tool calls: watch a call, never drive its name, and deliver what has one reading

A grammar for calls now accepts what the parser accepts, and drives a model only along the template's own spelling. Unless a call is forced, it never drives a name.
With SmolLM2-1.7B, all 31 calls that were valid with no grammar were the same under `strict` and under `required`. No call that named a real tool became an error.
The cost is that a small model's call of a tool that does not exist now reaches the client, as it does with no grammar: 7 of the 360M's 42 replies.

The parser takes three slips that it used to fail, but only before the model's own end of turn. And a model that knows no tools finishes a loop only since the wording of a result was changed.

All runs were on two cores of a shared machine. No trained model of any family but the first was run: the other eleven formats are tested with their real templates and scripted models.

## The problem

- The grammars were Lark for llguidance, with a second schema compiler and four tiers by size. They allowed one spelling, so they changed valid calls ([W36](bugs/w36-escapes-bent.md), [W37](bugs/w37-bounds-change-numbers.md), [W41](bugs/w41-late-key-renamed.md)), and refused valid tools ([H21](bugs/h21-valid-tool-refused.md)).
- With one strict tool, `<tool_call>{"name": "` could only go on as a real tool ([W38](bugs/w38-answer-turned-into-call.md)).
- The parser failed whole calls for a slip of form ([H53](bugs/h53-calls-in-one-tag.md), [W55](bugs/w55-call-in-open-thought.md)).

## The states

`grammar/calls/` builds each format from its row of `MARKS`, out of a few pieces around the recognizer of JSON:

| piece | what it does |
|---|---|
| `Gap` | Any white space is valid, and one run of it is usual. |
| `Rare` | A spelling that a model may choose, and is never driven to. It is on trial. |
| `Prose` | Refuses nothing. It tries a call's opening at each byte, and hands over once that is `Decided`. |
| `RestOfObject` | Arguments before the name, or in a string, or an `id`: any JSON on trial, judged when it ends. |
| `TagList` | A bare value is followed as a string and as JSON at once. At its closing tag the parser's own function says which it was. |

An opening is decided where its arguments open. After a tag and a brace it is decided at the end of the name, since the parser is bound there too.

A token costs 2 µs in JSON or prose, and 4 to 9 µs in tags, over values of 40,000 to 50,000 of the toy's tokens. The gateway takes 18 to 34 ms for 128 forced tools of ten parameters, and the stage under 1 ms.

## Never driving a name

`python -m experiments.guided_calls` asks 14 questions with three seeds, with four tools, and again under each grammar. Some questions fit no tool. This is SmolLM2-360M, with at most 120 tokens and the same prompts:

| | valid call | invalid arguments | unknown tool | error | text or cut |
|---|---|---|---|---|---|
| no grammar | 4 | 3 | 7 | 4 | 24 |
| `strict`, before | 16 | 0 | 0 | 0 | 26 |
| `strict`, now | 10 | 0 | 7 | 0 | 25 |
| `required`, before | 35 | 0 | 0 | 0 | 7 |
| `required`, now | 37 | 0 | 0 | 0 | 5 |

The six calls that are no longer "valid" show why. Before, `send_email` became `get_weather` for New York, twice, and the example that was asked for became `read_file`. `open_file` became `read_file` of `{}`.
Two were the right tool: a timer, and `delete_file`, which then had a path that nobody had named. Of the 11 calls that named a real tool, 10 are valid and one is cut, both before and now.

With the 1.7B, under the second wording below, and no grammar, 31 calls were valid, one was malformed, one named no tool, and nine were text. `strict` changed only the malformed one, into a valid call.
Barring a tool changed that one and five more, and left none an error.

**An unknown name was at first an error under `allowed_tools`.** That was 8 of the 360M's 42 replies, much as an earlier try had found. An agent can answer such a call, and cannot answer a 500, so it is now delivered.
A barred name is on trial from where it parts from the allowed ones, and is taken back when its arguments open. The model then calls another tool, which may be a poor one: `delete_file` became `read_file`.

## Wrong guesses

A scripted model that strays from a valid call, `test_however_a_model_strays_its_calls_arrive_valid`, found the first three.

- **A further call was usual.** In GLM's format a refused parameter gave way to `><`, which opened another call. Now no model is driven to one more call, just as it is not to one more key.
- **Padded JSON was a dead end.** Where a value may be a string, the parser takes `\nnull` for one. If that string is invalid, nothing could close it. Such padding is now on trial.
- **White space before a name** was allowed, and the parser takes no newline there. A grammar must be no wider than its parser either.
- **A thought was usual.** So a reply that began with a space could be driven into one. And beside a client's regex, a thought could open in a way that llguidance had not followed, after which no answer was possible. A test with a cluster hung on that.

## Slips

W1's rule was that a call ends as its format has it, since a stray quote closes JSON early, and only what is left over shows that. A slip leaves nothing over but other whole calls, and then the model ends its turn.
So the rule stands, and each slip is held back until that end.

| left out | why |
|---|---|
| A missing brace | With a nested object, either brace may be the missing one, and the values differ. |
| A missing `</parameter>` | The value's end would be a guess. |
| A list of tags that just stops | It may have lost `dry_run`. It is taken only if it has all that its tool requires, or all that it declares if it requires nothing. |
| Two objects after one name | The second may be the rest of a value. |

For a call in an open thought, sending its text as reasoning too would have cost no delay, but the history would then hold the call twice. So it is held back, and let go as soon as prose follows.

Sending each call in JSON as soon as it closes would let later calls stream. It would also run half a command whenever a value holds the closing marks, which W1's tests forbid. So that wait is a stated limit.

## Finishing a loop

With calls delivered, SmolLM2-1.7B still finished no loop: it answered each result with the same call. Its template knows no tools, so the wording is ours. These were tried, greedily:

| wording | result |
|---|---|
| As it was, with `<tool_response>` | It answered after none of 8 complete results. |
| "…and do not repeat the call" in the system message | 7 of 8. But in whole conversations it repeated calls in two of four, and in the other two it wrote a `<tool_response>` of its own, with invented weather. |
| "Answer in plain words if you now can" after each result | 8 of 8 loops ended, but often after one call of the two that were needed. |
| "Call the tool for anything that is still missing" after each result | It went on to Canberra and Brisbane. None of four ended. |
| The role `tool`, and "Once you have the results that you need, answer in plain words" | Three of four, with every value from a result. Not every template takes that role. |
| **"The tool returned:" with no tags, and that sentence** | Three of four, likewise. |

`python -m experiments.tool_loops` has those four conversations. Three make three calls each, and end rightly through OpenAI's chat, Responses and Anthropic's Messages. The one that asks for three cities at once still repeats its calls.
The wording was chosen on these same conversations, and on one model, so that is no estimate for others.
