# W24: Five parts of a request were dropped without a word

State: mended. Each reaches the prompt, or is named as ignored.

## How it showed

Found by a tester of the clients. A past answer that mentioned `</think>` lost all before that. A past call lost its arguments if they had a raw newline, or were encoded twice.
Instructions after Claude Code's billing note went with it, as did a namespace's `description`. And `repeat_last_n: 0` was neither honoured nor named.

## Cause

Templates cut a past reply at its last `</think>`. The other four were our own shortcuts.

## Fix

A `</think>` that cannot be the end of a thought is hidden from the template, and put back as text. Arguments that cannot be read are shown as they were written,
under the key `arguments`. Only the note's own line is dropped. A namespace's first tool carries its description. Any `repeat_last_n` but -1 is named.

## Test

The last four tests of `tests/gateway/test_content_fidelity.py`.

## Cost

For a past answer that mentions the tag, the prompt is longer than that of `transformers`, which drops the text.

## Attempts to break it

**Broken, and mended.** A tester of the fixes put `</think>` on a line of its own, in a code block, and all before it was lost. Now the tag ends a thought only if the
reply opens with `<think>`, or with the tag itself. The cost: a raw reply whose thought the prompt had opened is shown with that thought, as text. Relay's chat never returns one.

**Broken, and mended.** Past arguments with an unescaped quote, a missing comma or a second object were read as far as the fault. Now they are read whole, with no key
twice, or shown as they were written. That includes those that are cut short. The same tests have both kinds of case.
