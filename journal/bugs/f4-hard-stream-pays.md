# F4: A stream that gained nothing paid for the drafts of others

State: mended in virtual time. Drafts are charged more while the slowest streams are behind.

## How it showed

One such stream of eight ran at 0.65 of off, in virtual time. Found in the review of `bdec4ca`.

## Cause

Nothing bounded how much drafts lengthen a trip.

## Fix

`ring/drafting/slowdown_guard.py` keeps each stream's lead over speculation off, from an estimate of what drafts add to a trip (`ring/drafting/draft_delay.py`). A stream may lose
2.5% of each token's time, and 1.5% of its whole answer's. As the slowest 1% use that up, a charge is added to the price of drafts. A stream that is
behind does not pay it until its own drafts have failed. So the cap binds only while some stream is near the floor.

We have no measurement of letting committed rows overtake drafts. By our reasoning it is not enough: a batch's rows are computed together, so a committed
row would still wait at each stage for the step of drafts that is under way, or else pay for a step of its own.

## Test

`tests/simulator/test_slowest_stream.py` has a stream that is never guessed, and one that asks for no drafts, on five rings. The first case is in
`tests/simulator/test_speculation_budget.py`.

`tests/simulator/test_floor_at_random.py` fails at `bdec4ca`, as it is. Of its seeds 28 to 57, six miss there: 48 at 0.55, 53 at 0.66, 33 at 0.67, 41 at 0.83,
and 55 and 56 at 0.94.

## Cost

While one stream in a hundred gains nothing, the others' drafts are held back. With cheap rows they keep a gain of 1.8 or more, but on a busy or nearby
ring only 1.05 to 1.2. `steady` [loses nothing on the default profile](../ledger.md#what-it-costs), and on `lan` the charge alone takes 4% of its median.

## Three draws that still missed

| seed | case | before | now | cause |
|---|---|---|---|---|
| 48 | 12 short answers and a poor head, beside four that are predicted, on links of 1 Mbit/s | 0.93 | 0.97 | Small batches of drafts, and their taps, overfilled the links, while pacing counted only rows. The floor did not blame drafts for that queue. |
| 110 | 8 streams and a poor sibling, on short links of 1 Mbit/s | 0.92 | 0.97 | Batches of a row or two never showed what a row cost on a link, so drafts were priced at a tenth of their cost. |
| 126 | 16 answers of 8 tokens after long prompts, on two stages | 0.86 | 0.99 | Not drafts at all: [chunks were taken for lost](t13-chunks-taken-for-lost.md). |

So links now count as stages do:

- No draft leaves while the slowest link is over half a step behind, counting each batch's fixed bytes and its taps.
- The floor blames drafts for a share of the wait at links: the share of the time for which they hold the slowest one.
- A draft's price and the ledger count its time on each link.
- A link's cost for a row is believed sooner, the less jitter the link has. That holds with speculation off too.

On seed 48, the predicted streams pay for this. They gained about five times, and now gain between nothing and that. `steady` [keeps its gain](../ledger.md#what-it-costs).

| tried before, on seed 48 | the slowest stream |
|---|---|
| Neither the charge nor the ledger | 0.57 |
| Bounding reading by the poorest stream's funds, which is kept | 0.93 |
| Bounding drafts by them too | 0.92 |
| A part of the charge for streams that are catching up | 0.93 to 0.94 |
| Half the ledger's allowance, which stops good drafters | 0.93 to 0.946 |

## How far to trust it

Nothing was tuned on seeds 7000 to 7119, and none of the 120 misses: `python -m tests.simulator.floor 7000:7120`. The lowest are 0.950,
0.953 and 0.962, so there is no slack, and one or two draws in a hundred could still miss. Misses were rare before, too: two in seeds 100 to 259.

On real processes, on `saturated` and a busy machine, an answer of 16 tokens that asked for no drafts ran at 0.94, 0.90 and 1.18 of off beside twelve that drafted.
That is at the floor or under it, and wants measuring on a quiet machine.
