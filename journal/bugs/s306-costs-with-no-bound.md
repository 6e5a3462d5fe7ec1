# S306: A front, a schema or a large body could cost more than its bound

State: mended

## How it showed

An independent review listed what this journal admits about security. On real machines, a front with no key that never read made a core grow by over 300 MB within seconds, and each of its eight links could have held 256 MiB. A picture of 31 MiB beside half a character took a helper to 641 MiB. No schema is known whose work the count misses, but nothing would have stopped one.

## Cause

The limit on replies was for each link, left out the memory around each message, and was looked at only after a whole frame, which could hold millions. A body with half a character was copied several times as text, at four bytes a character. A schema's work was only counted.

## Fix

- All of a core's links share 128 MiB, checked as replies are queued, and the link with the most is dropped. A frame has no more messages than an honest one can.
- Half a character is replaced in the body's bytes.
- On a stage, each charge of work also looks at a limit of 2 s of processor time. Passing it ends that stream with `grammar_too_costly`, so the clock decides no token. One call that never charges anything is still ended only by the worker's watchdog.

A front can still keep a core busy, as [the fronts' entry](../fronts.md#what-a-front-is-trusted-with) says. The rest of the list is S304, S305, S410 to S413, H414 and T415.

## Test

`tests/agent/test_unread_fronts.py`, `tests/gateway/test_half_characters.py` and `tests/ring/test_grammar_clock.py`.

## Cost

Replies from `/admin` of over 128 MiB together drop their link. On a processor several times slower than usual, a schema near the limit of work may end by the clock.
