# T12: With a windowed or hybrid model, the most used conversations were lost from a full store

State: partly mended. A text that was pushed off the disk and used again is stored only for a turn that appends to it.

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
`test_a_text_that_is_written_again_serves_a_turn_that_rewrites_its_end`, in `tests/simulator/test_store.py`, is expected to fail.
