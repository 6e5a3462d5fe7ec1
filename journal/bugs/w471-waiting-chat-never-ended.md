# W471: a chat that waited for a new ring got an error in place of `length`

State: mended

## How it showed

A test of the fix of [W330](w330-answer-cut-and-called-finished.md). While a lone ring changed its model, 16 chats waited, and each ended `cache_too_small` on filling a cache that had not changed.

## Cause

A front that knew of no ring promised the model's whole context.

## Fix

As for [W470](w470-second-resume-never-ended.md).

## Test

`test_a_chat_that_comes_before_any_ring_is_known_has_the_room_of_the_one_that_takes_it`.

## Cost

The keep-alives of such a stream may have a fingerprint without the size that its tokens' chunks have.
