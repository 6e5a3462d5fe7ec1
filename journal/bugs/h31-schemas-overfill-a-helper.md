# H31: Ordinary JSON streams overfilled a small worker's grammar helper, again and again

State: partly mended. Streams whose grammars do not all fit take turns, and the helper lives. They pause, and are up to twice as slow as with ample memory.

## How it showed

Found by a tester of the fixes, after [H4](h4-grammar-kills-stage.md#the-helpers-memory-and-a-gateways-deadline) had counted the helpers within `--memory-gb`. With the toy at 1.2 GB,
300 streams of 200 tokens, each with its own schema of five fields, killed the one helper every 2 s. They made about 100 tokens a second, against 700 at 8 GB. Nothing was logged.

## Cause

Nothing bounded a helper's states but its death, after which all were rebuilt at once and filled the next. These are one process's growth for each of 100 streams, with the toy's vocabulary:

| | addresses | resident |
|---|---|---|
| Its own schema, at the start | 0.27 MB | 0.36 MB |
| after 20 tokens | 0.62 | 0.71 |
| after 200 | 0.67 | 0.75 |
| One schema for all, after 200 | 0.12 | 0.21 |
| One more state there, as for a draft | 0.07 | 0.06 |

So it is real memory, and mostly each distinct grammar's two lexers, which cannot be trimmed. 300 need 200 MB, and the helper has 64 MiB. Drafts could fill it too, and so could a
few dozen schemas: only the latest 16 were shared between streams.

## Fix

Each answer says how full its helper is, which is its growth less what glibc holds free. While all are over 60%, no drafts are made under a grammar, and a stream with no state waits 8 s for
a turn. A helper over 75% loses the oldest stream of the tenant that has most there, but never one that has yet to get a mask (`backend/grammar_turns.py`). A tenant that holds
few does not wait. If time for rebuilding is short, those that have waited longest go first. A grammar's streams share its lexers for as long as any lives. Turns and deaths are logged.

At first, all of a tenant's streams that were due could start together, and took the time that each needed to catch up. The longest pause was then 27 s. Now they go one at a time.

## Test

`tests/ring/test_grammar_turns.py`. Its first test holds 300 streams' masks to those of one process, and fails if the helper is replaced.

## Cost

The tester's load now ends in 104 s on one core of a busy machine, with no death and a longest pause of 13 s. With ample memory the tester saw 97 s. Before tenants' shares were
added, and on a busier machine, it took 167 s, or 214 s as one tenant, whose longest pause was 16 s. With SmolLM2 at 2 GB, 150 streams of 100 tokens take 44 s, with no death.
A load that used to fit in the last two fifths of a helper now loses its drafts, or takes turns. A `--stall-s` under the pause would end such streams.
Without glibc's `mallinfo` nothing is measured, and helpers fill as before. One answer that takes a quarter of a helper can still kill it.

## Attempts to break it

A tester of the fix found that it makes one case worse. If the lexer of a *single* schema grows to three quarters of a small helper, ending streams' turns frees nothing,
since they all share it. One then runs, and each other gets a token every 8 s: 40 streams made 45 tokens a second, where they had made 650. No token changed.

**Mended.** A helper that is still full when half of its streams have left is now replaced, unless a stream is catching up. A replay computes few masks, so the new lexer is small, and all go on together.
No question is lost with the helper, so no stream is blamed. The tests are in `tests/ring/test_large_lexers.py`, with `test_a_helper_that_is_replaced_changes_no_mask_and_blames_no_stream` on real helpers.

These are single runs of `relay serve toy` at 1.2 GB, on three cores of a busy machine. Wherever both ended, the tokens were the same.

| streams, and their schemas | before | after |
|---|---|---|
| 40 of 900 tokens, sharing 6 with long strings | 46 s, a longest pause of 8 s, 2 deaths | 40 s, 1.3 s, none |
| 40 of 1,300 tokens, sharing 3 | down to 320 tokens a second, 3 deaths, not ended in 80 s | 64 s, 2 s, none |
| 300 of 150 tokens, each its own | 53 to 80 s | 67 and 70 s, with no replacement |

With a single schema the fall to 45 did not recur here: its lexer doubled past the helper's limit, which is a death, and that replaces it too.
The cost is a rebuilding of the helper's streams, 11 times in that second run. A stream that never catches up puts a replacement off.

## What is left

A turn can take longer to come than `--stall-s`: a tester saw 58 s against 60. Each turn is a rebuilding, and a stage has time for only so many, so no order of turns can bound the wait.
The stream then ends `stalled`, and can be resumed. It is expected to fail, in `tests/known_issues/test_lark.py`.

## JSON has left the helpers

JSON and tool calls are now followed by [the recognizer](../recognizer.md), in the stage's own process, and take no turns. All of the above is left only for Lark, GBNF and regexes.
`tests/ring/test_json_needs_no_helper.py` starts 300 schemas on a worker that has no memory for a helper.
