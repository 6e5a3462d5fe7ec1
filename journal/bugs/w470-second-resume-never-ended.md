# W470: a chat that was resumed twice got an error in place of `length`

State: mended

## How it showed

A test of the fix of [W330](w330-answer-cut-and-called-finished.md). Under a KV cache smaller than the context, a chat was resumed by its tokens alone, and then with that reply's fingerprint. It ended `cache_too_small`.

## Cause

The front did not know the first resume's room, so its fingerprint had no size. That reads as the model's whole context.

## Fix

Where the front cannot tell, the core that accepts the stream says its room, and the reply's fingerprint takes that before its first token.

## Test

`test_a_resume_by_tokens_alone_passes_its_room_on_to_the_next`.

## Cost

None.
