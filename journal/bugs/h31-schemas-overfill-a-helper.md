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
The fix stays, since without it ordinary streams ended `stalled`. Replacing a helper that evictions do not empty has not been tried.
It is expected to fail, with a model of such a helper, in `tests/known_issues/test_large_lexers.py`.
