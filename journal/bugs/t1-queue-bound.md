# T1: `--max-queue-s` was wrong both ways

State: mended. A request that passes the bound behind others ends with `full`, and the guess that refuses one at once is less bold.

## How it showed

Under a bound of 10 s, accepted requests waited minutes behind long answers, or after a lost stage. Under 300 s, `saturated` refused some of
`steady`'s 300 requests, though none would have waited 75.

## Cause

The wait was guessed once, and never enforced. The guess had three faults. It multiplied the *time* for which others might go on sending by the queue's
slowness, as if that were work. It forgot that later requests pass one only until it is due. And it judged what the streams would take of the ring by the
one request's own lengths, so a short prompt with a long answer made every wait five times as long.

## Fix

Each request counts the time that it spends behind others (`QueueTime`): at the gateway while a ring is serving, and on a ring while that reports it as
`unread`. It ends 2 s after the bound. Its own prompt does not count, nor a shared start that is being read for another, and one that has a token is
never ended. [H1](h1-large-request-starves.md)'s deadline stays, for waits that are not behind others.

The guess has those faults mended, and counts lost streams. Each queue measures its own speed, over 20 starts however slowly they come, so one that has stopped is
seen to have.

At the default bound a prompt still counts for at most 37.5 s, in the guess and in the count alike. Otherwise seven of eight agents with 100,000 tokens each
would be turned away. Under a shorter bound nothing is excused.

## Test

`tests/simulator/test_queue_bound.py`. The audit's judge took any `full` after a 200 for a breach. It now allows one only with no token, and after the whole bound.

## Cost

A request can fail after its 200, where it would have been served late. That is commonest as an overload begins and just after a fault. A bound under 20 s can end a
request that needs most of the KV cache before its claim on pages has preempted others. `Queued` has a new field.
