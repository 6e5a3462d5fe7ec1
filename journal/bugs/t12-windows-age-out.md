# T12: With a windowed or hybrid model, the most used conversations were lost from a full store

State: mended.

## How it showed

Found by a tester of the core. On Gemma 3 with a full store, a conversation that had had every second turn found none of its 1,600 tokens after a restart (P61, P62).

## Cause

Using a text renewed its pages on the disk, but not the windows and states without which they are no hit.

## Fix

Those that the cache holds for the text are renewed with it, and those that its longest hit needs are written again if they are gone (`Layers.attached`).

## Test

`test_a_text_that_is_in_use_stays_on_a_full_disk_with_its_windows_and_states`, in `tests/simulator/test_store.py`.

## Cost

More files are touched as a text ends.

## Attempts to break it

A tester of the fix used a store too small for one text with all its windows. The early windows were renewed last, and pushed out the one that a next turn needs. The order is now the other way.

That fix writes only the last window again, so a turn that rewrites the text's end finds nothing, as a tester of the core showed.
We tried writing the earlier ones too, if the whole text took at most half of the store. A tester found that they then pushed other conversations off a full disk:
4 of 6 were cold after a power cut, where 1 had been. That needs only plain use, so it is undone.

## Extras

Both attempts ranked a window that only a rewrite needs with the pages that every turn needs. Such windows and states are now *extras*. They are written again with their text, but a full store
gives them at most a quarter of its room, and drops one before any page that is less than eight times as old (`store/files.py`).

Six texts of 800 tokens were read twice in turn, and the power was cut. This is how many were then cold, and what a turn that rewrote the last 200 tokens of the latest computed:

| the store, as a share of all that they wrote | 0.95 | 0.9 | 0.7 | 0.5 |
|---|---|---|---|---|
| hybrid, before | 0; 89 rows | 1; 601 | 2; 601 | 3; 601 |
| hybrid, with extras | 0; 89 | 1; 89 | 2; 89 | 3; 89 |
| windowed, before and after | 0; 9 | 0; 9 | 0; 9 | 0; 9 |

A share alone would not do: this hybrid's extras are a tenth of its files, so they would never give way. The price is that a conversation which has been idle for an eighth of the store's turnover
can be appended to, but not rewritten. A restarted worker does not know which files were extras, until their text is used again.

Tests: `test_a_text_that_is_written_again_serves_a_turn_that_rewrites_its_end` and `test_a_full_store_keeps_every_conversation_and_lets_the_latest_be_rewritten`, in `tests/simulator/test_store.py`.
