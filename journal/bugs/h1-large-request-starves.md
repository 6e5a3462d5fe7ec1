# H1: A large request got no token and no error for as long as smaller ones kept coming

State: mended. The oldest waiter gets the pages that come free, and every wait has a deadline that only a token puts off.

## How it showed

With no fault, a prompt that needed two thirds of the KV cache never started beside eight chats. A long stream that was preempted, or lost its
ring, stood still for minutes in mid-answer. Neither got an error.

## Cause

A request asks for all its pages at once, and nothing kept freed pages for it. If it did get in, the next chat preempted it. And waiting its turn reset
its only deadline.

## Fix

The queue for pages is at the first stage, since only that sees every gateway. A gateway says how long a request has waited for pages. After 5 s the first stage
answers `waiting`, and keeps it with the preempted. The rules are in `ring/scheduling/page_waiters.py`.

Simply holding back all newcomers would stop every chat while a large request waited for another large one to end. So a claim shuts others out only
once they alone are in its way, and for at most 15 s, after which they are preempted. A claimant that has started is protected for a turn.
A request that is waiting on one ring leaves it if another has room.

The deadline (`Placer._end_longest_waits`) is far longer than any sound wait, and is lengthened once by the time that open prompts need to be read.

A first attempt let a new request's claim pass a lost stream of its own tenant. An existing test caught that.

## Test

`tests/simulator/test_progress.py`, and the simulator's [liveness mode](h15-eight-seeds.md).

## Cost

Where the cache cannot hold a large request beside the small ones, they now take turns: chats that waited a second can wait half a minute. A request that is
behind a long answer for over 12 minutes gets an error, where it would in the end have been served. `Submit` has a new field and `Admission` a new outcome.

## Attempts to break it

It held. Three to nine clients each asked again as soon as they were answered, with prompts from 1% to 92% of the cache, under shared, own and ever new tenants.
Some runs had twins, two gateways, cancellations, kills or drains. No request failed, and none waited much over 40 s for a token. A prompt that takes nearly the whole
cache does keep chats out for as long as it is read, and for a turn after. They cannot fit beside it, and preempting it was the bug.
