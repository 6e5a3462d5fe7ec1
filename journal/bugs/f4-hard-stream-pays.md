# F4: A stream that gained nothing paid for the drafts of others

State: partly mended. Drafts are charged more while the slowest streams are behind. Very short answers, and very thin links, can still miss.

## How it showed

One such stream of eight ran at 0.65 of off, in virtual time. Found in the review of `bdec4ca`.

## Cause

Nothing bounded how much drafts lengthen a trip.

## Fix

`ring/floor.py` keeps each stream's lead over speculation off, from an estimate of what drafts add to a trip (`ring/draft_delay.py`). A stream may lose
2.5% of each token's time, and 1.5% of its whole answer's. As the slowest 1% use that up, a charge is added to the price of drafts. A stream that is
behind does not pay it until its own drafts have failed. So the cap binds only while some stream is near the floor.

We have no measurement of letting committed rows overtake drafts. By our reasoning it is not enough: a batch's rows are computed together, so a committed
row would still wait at each stage for the step of drafts that is under way, or else pay for a step of its own.

## Test

`tests/simulator/test_slowest_stream.py` has a stream that is never guessed, and one that asks for no drafts, on five rings. The first case is in
`tests/simulator/test_ledger.py`.

## Cost

While one stream in a hundred gains nothing, the others' drafts are held back. With cheap rows they keep a gain of 1.8 or more, but on a busy or nearby
ring only 1.05 to 1.2. `steady` [loses nothing on the default profile](../ledger.md#what-it-costs), and on `lan` the charge alone takes 4% of its median.

## What is left

On links of 1 Mbit/s, 12 answers of 32 tokens with a poor head run at 0.93 of off beside four that are predicted. The predicted ones send their whole
answers within a trip or two, with the head's taps, before any verdict can show the others to be behind. The rest of a short answer is too little to make
that up. It is seed 48 of `tests/simulator/floor.py`, and is expected to fail in `tests/known_issues/test_floor.py`.

On real processes, on `saturated` and a busy machine, an answer of 16 tokens that asked for no drafts ran at 0.94, 0.90 and 1.18 of off beside twelve that drafted.
That is at the floor or under it, and wants measuring on a quiet machine.

| tried, on seed 48 | the slowest stream |
|---|---|
| Neither the charge nor the ledger | 0.57 |
| Bounding reading by the poorest stream's funds, which is kept | 0.93 |
| Bounding drafts by them too | 0.92 |
| A part of the charge for streams that are catching up | 0.93 to 0.94 |
| Half the ledger's allowance, which stops good drafters | 0.93 to 0.946 |

Of 40 fresh draws, seeds 100 to 139, two more miss, and are expected to fail too. Each has a stream that is never guessed. Their causes have not been looked for.

| seed | case | on over off |
|---|---|---|
| 110 | 8 streams and a poor sibling, on short links of 1 Mbit/s | the slowest, 0.92 |
| 126 | 16 answers of 8 tokens after prompts of 200, on two stages | the median, 0.86 |
