# Guided JSON decides by position

**Whether Relay may replace a refused token depends only on where it stands.** A tool call is the model's own from its first value to its closing bracket. In an answer,
so is a string or number that has begun. Otherwise the request fails, unless it says `steer`. Each reply lists the tokens that Relay chose.

## The problem

Five rounds of fixes sorted slips by kind: a stray quote, a comment, a trailing comma, a number that ends too soon. Each round's independent test found another
([W422](bugs/w422-guidance-replaces-a-value.md), [W930](bugs/w930-triple-quote-cut-a-file.md), [W1041](bugs/w1041-later-members-dropped.md), [W1090](bugs/w1090-slips-that-look-like-an-ending.md)).
No reader can tell a harmless slip from a harmful one: `"furious"` for `negative` looks just like `"notice"` for `warning`. Of 400 calls with a random slip, 0.6 delivered 190 repaired.
One rule also needed to know who had written a value, so a stage that took over a stream drew its tokens again.

## Options

The first four were measured before this change, with SmolLM2 360M and the reference decoder.

| contract | result |
|---|---|
| Mask, as other servers do | It changed 34 of 152 valid answers ([the recognizer](recognizer.md)). |
| Only check | Only 18 of 60 forced calls, and none of 48 answers, needed no help after their opening brace. |
| Draw again from another seed | Of 11 calls that needed repair, none was clean on a second seed. Streamed text cannot be drawn again. |
| The calls' rule for answers too | With keys such as `sender_name` and no schema in the prompt, 0 of 8 succeeded, against 8 of 8. The model cannot guess the second key. |
| Always steer, and report | Stock clients ignore the report, and run altered calls. It is what `steer` asks for. |
| One rule for calls and one for answers | Chosen. |

## How it works

`grammar/guards.py` wraps the recognizer's states, and with `steer` it is left out. The states themselves no longer know any slip.

**A value's end needs proof.** In `"echo "hi""` and `1,000`, the quote and the comma are the model's own tokens, so position alone would cut both. Yet a model that has not seen
the schema follows most values with the wrong mark, and failing there would fail most answers. So the refused text is read on, on trial, as JSON under no schema. If it reaches the next
key's colon, the end of the next item, or a closing bracket and the end of its line, the value did end, and Relay steps in. `grammar/lookahead.py` is that table.

**A call's own part begins at its first colon.** If Relay could write the space or the quote after it, a model that meant `null` would be driven into a string.
It ends at the call's last bracket, and not that of its arguments: `{"a": 1}, "b": 2}}` closes them too soon, and would lose `b`.

**`steered`** is noted where a draw is reviewed, and travels with the tokens as offsets. So a repeated commit, a failover or a resume changes nothing in it.

## Wrong guesses

- The end of the turn after a comma first counted as doubt. But the comma was often Relay's, and text that is valid so far can have left nothing out.
- The proof first had to reach the next key's colon. But a model that is being driven through a key may never get there, which failed 2 of 90 answers. Three bytes of the key that is due now do.
- A number first needed the same proof as a string, which failed the toy's valid `{"a": 9999}` for the `")` after it. No number holds a bracket, so one ends it at once.
- Relay first chose a string's first token freely. The best one was often `",`, which put a comma into the string. It now writes only the opening quote.

## What no rule can tell

A bare quote, then closing brackets, then a raw line break is byte for byte a finished answer with prose after it. So is a bare quote that a comma, a key and a colon follow.
Both are taken for the string's end, and `steered` shows where Relay then stepped in.

Regexes and Lark grammars mask the draw before it is made, so nobody knows the model's own. Their replies have no `steered`.

## Testing the default

The toy cannot write a valid value by itself, so after this change most tests of guided output sent `steer`, and no stage was killed inside a call that was not steered. An independent review noticed.
Biases and penalties now lure a small model into a value of its own, and then to its closing marks.

| test | what it does with no `steer` |
|---|---|
| `tests/gateway/test_dialects.py` | Kills a real stage inside a call, and resumes inside one, in three dialects. |
| `tests/simulator/test_unsteered_calls.py` | Resumes calls and crashes machines inside their values, with attention, hybrid and windowed models. Half of the calls must fail at the same token. |
| `tests/simulator/test_steered.py` | Guides answers of those three kinds of model too. |
| `tests/simulator/test_replay.py` | Resumes a call at each of the first places in its value, in each format. None may end early. |
| `tests/simulator/test_grammars.py` | Over 40 of 60 schemas of labels must finish. |

The old floors of 18 and 40 finished answers cannot return for schemas with free values. The toy finishes 9 to 15 of those 60, and each other one fails because it wrote an invalid value. A bias towards the end of
the text lowered that to 5 to 12, since the model must close a string itself. The floors for those are now what the toy does, in place of "at least one".
