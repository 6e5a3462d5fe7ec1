# H30: A failover could give a ring's end to a machine with no memory for grammars

State: mended. A machine that has that memory is preferred, and a sound end is not handed to one that lacks it.

## How it showed

Found by a tester of the core, by reading, and reproduced in the planner. The last stage went to a spare that could run no grammar, though another spare could.
A straggler was replaced in the same way.

## Cause

Spares were ranked by their KV cache. One that is too small to keep memory for grammars gives it all to pages, so it even looked the larger.

## Fix

`lacks_grammars` comes before the cache in a repair's ranking, as it does when a ring is first split. A handover that is not for a drain never gives grammars up.
A new twin prefers such machines too, among those in the right city.

## Test

The two tests with `grammars` in their names, in `tests/control/test_unequal_machines.py`. The twin's preference has none.

## Cost

An end may go to a farther machine, or one with a smaller cache. If one spare has the cache and another the memory for grammars, structured output is kept,
and streams that are too long for the smaller cache end with `cache_too_small`. A straggler stays if the only spare lacks that memory.

The other order was considered, and rejected. The planner does not know whether streams are long or have grammars, and `cache_too_small` waits 25 s for a larger ring and can be resumed, while
`grammar_too_costly` is a 400 at once. A spare with room for both still comes first.

## Attempts to break it

**Broken, and mended.** From a tester's lead: a stage that is both ends of its ring had the memory for grammars counted twice, so a machine that had it was taken to lack it.
The test is `test_a_stage_needs_memory_for_grammars_once_even_if_it_is_both_ends`, in `tests/ring/test_grammar_memory.py`.
