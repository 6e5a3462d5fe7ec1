# H23: Long JSON answers stalled, and could not be resumed

State: partly mended. A replay takes few copies, and copying no longer counts as memory that a tenant keeps. But a grammar that is catching up may end three helpers, not two.

## How it showed

Found by a tester of the clients. Of one tenant's eight streams at 7,000 tokens of an array, five ended `stalled` on a sound ring. From about 16,000 tokens, every gateway refused a
`resume` as too costly.

## Cause

A grammar's state is a copy of the whole parse, which takes 2 ms at 7,000 tokens and 10 at 20,000. A replay made one for every 32 tokens, so it took the square of the
length. And a stage counts slow work as memory, so each replay evicted another, which began again.

## Fix

A replay's runs double while they are quick, up to 4,096 tokens, and stay short only near a place where two helpers have died. A helper reports the time that it spent
following tokens, and only the rest, which builds the lexer, counts as kept.

Rolling one parser back would avoid the copies altogether. It was not tried: [a state that never changes](../grammars.md) is what keeps masks exact.

## Test

The last two tests of `tests/ring/test_grammar_pool.py`.

## Cost

Each token still pays for one copy, out of its tenant's fifth of the stage's time. So one tenant's answers of 20,000 tokens make about 20 tokens a second between them.
An ambiguous grammar's growing parse is now bounded only by its helper's memory.

## Attempts to break it

**Broken, and mended.** A tester of the fixes killed one helper while it had a question. Runs then stayed at 32 for good, and a stream of 58,000 tokens ended `stalled`.
Now one death changes no run. A second at the same place, in a long run, keeps them short until that place is passed, and only one in a short run ends the stream.
So a hostile grammar that is catching up may kill three helpers, not two. The tests are `test_a_replay_takes_few_runs_even_after_a_helper_was_killed` and the one after it.

## What is left

The third helper, which is expected to fail in `tests/known_issues/test_lark.py`. It costs a second of processor time, charged to that grammar's tenant, and one more rebuilding of the helper's other states.

A death in a run of up to 4,096 tokens does not show that the grammar is too costly: the run may only have been too long, and the stream have been sound a token at a time. To end it at the second such death
would lose it in a failover. To go to short runs at the first is what stalled the stream above. A helper that cut its own runs short, and told why it died, might allow two. That was not built. A helper that the kernel or an operator kills tells nothing, so those deaths would still need the third try, or would end a sound stream.

## JSON has left the helpers

JSON and tool calls are now followed by [the recognizer](../recognizer.md), whose states cost the same however long the answer is. All of the above is left only for Lark, GBNF and regexes.
`tests/ring/test_json_needs_no_helper.py` replays 40,000 tokens with no helper at all.
