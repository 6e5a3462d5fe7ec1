# T1724: Where every way to a city is thin, links keep moving, and datagrams are slower than TCP

State: mended

## How it showed

On real packets, with eight streams of the toy, all three of Perth's links fell to 0.25 Mbit/s. Each row is one run, on four loaded cores of a Xeon Ice Lake. No stream failed or was wrong.

| | longest gap | tokens a second, 30 to 60 s after |
|---|---|---|
| `--tcp-only` | 19 s | 21 |
| Datagrams | 24 s | Almost none for 30 s. Then the ring left Perth out, and made about 200. |
| Datagrams, with moving turned off | 24 s | 15 |
| Datagrams, with the trial below | 34 s | As without it |

With all six links thin, TCP made 2 tokens a second. Datagrams with the trial made none: the ring shrank to machines that had to fetch layers over those links.
A ring that has no memory to leave the city out was not tried.

## Cause

A way that carries the link's backlog always looks slower than an idle one, so the link moves, and sends the backlog again. What it had given to a trunk cannot be taken back,
and fills that line for up to half a minute. Heartbeats wait behind it, so stages are suspected. Why datagrams make 15 and not 21 even when they stay is not known.

## What was tried

To leave sockets whose packets were still acknowledged became a trial. The trunk's window began at one block, and after a failed trial the link came back and stayed for two minutes, with no probes.
That settles in virtual time. On real packets links still moved every few seconds, probably because a full link gives up datagrams for its TCP connection, and then nothing acknowledges packets.

## Fix

A move is a trial, light links stay, probes are rarer, and a stale backlog is dropped: see [thin links](../thin-links.md#one-mechanism-and-a-city-whose-links-are-all-thin).

## Test

`test_a_link_settles_where_every_way_is_thin` in `tests/transport/test_choice.py`.
