# Guards that stop only what loses

**Both guards stay. The ledger no longer spends a sibling's start on half-read texts, and both count the rows and streams that off would have had.**
In virtual time, 32 streams with the 360M went from 0.99 of off to 1.42 on chat, and from 1.17 to 1.70 on code. The toy on `lan` went from 1.24 to 1.33, where no guard at all gives 1.36.
[Real processes](sibling-drafter.md#on-real-processes) have shown that gain only in a single run.
One account for both guards was smaller, and lost. A drafter that could gain under about a quarter may still be rested.

    python -m experiments.siblings.record TRACES MODEL 135M=SIBLING 360M=SIBLING
    python -m experiments.siblings.virtual TRACES chat-360M:32,code-360M:32 '' ring.ledger.ALLOWANCE=100,ring.floor._MAX_CHARGE=0
    python -m experiments.traced.sweep TRACES steady:lan,steady:lan:sustained ''

Figures are the median stream's, on over off, in [virtual time](sibling-drafter.md#the-table-in-virtual-time) and on the questions for tuning. Near a guard's edge a small change moves a figure by a tenth, so read them roughly.
The *slower* machine takes 1.2 times as long over everything, and the *slow* one 1.4 times.

## What was wrong

We had guessed that each waking read all 32 texts at once. A trace of the ledger showed that, and four more things ([F12](bugs/f12-good-sibling-rested.md)).

- Reading could take three tenths of the funds in *each pass*, so a few passes took nearly all.
- A pass shared its rows among the texts. A text that lacked one row gave no draft, and was not asked about again for a trip.
- Low funds rationed a step to two drafts, but every pass still paid its fixed cost. That is the worst point to run at, and it kept the funds low.
- On real processes the ledger rested just as the first 140 drafts were in flight, while the median stream was level with off.
- On `lan`, the floor's estimate of off was not wrong for the streams that were there. But off would have had 300 streams when speculation had 250 left.

## Each change

| change | its gain, against leaving out that one |
|---|---|
| A sibling begins only the texts that a pass can finish, and starts a text again if that is less to read than the gap | Tried only under the one account, below. Chat with the 360M stayed at 1.40. |
| Reading's share of the funds is for a trip, and not a pass | Likewise: 1.22 to 1.33 |
| A step may carry as many drafts as cost what the pass's fixed part did | Chat with the 360M 1.35 to 1.40, code 1.62 to 1.66, counting the whole pass. With the fixed part alone, 1.34 and 1.67. |
| With a proven drafter, the median stream's funds bound reading, and not the poorest's, who is often the one that is yet to be read | Chat with the 360M 1.32 to 1.40 |
| Right drafts that take the place of off's rows are free | `lan` 1.24 to 1.28 |
| A stream that ends early counts until it would have ended, unless another arrives | `lan` 1.28 to 1.33, and its total 1.11 to 1.15 |
| A drafter is lent 2.5% of the streams' lives, times its proven hit rate and the wire's share of a trip, if the ring has room | On the slower machine, the 360M's chat 0.98 to 1.09, and its code 0.98 to 1.46 |
| A stream goes on catching up through up to six more misses, by the same measure. On real processes, one unlucky stream had stopped all drafts for 5 s. | On the slower machine, chat 1.49 to 1.61 with the 135M, and 1.09 to 1.26 with the 360M |
| A rest lasts 12 trips, and not 6 | A head over short answers on a full ring 0.947 to 0.97. It costs the 360M's chat 0.04. |

## What lost

| design | `lan` | `lan`, sustained | chat, 360M | a stream that is never guessed, at worst |
|---|---|---|---|---|
| Before | 1.24 | 1.15 | 0.99 | 0.955 |
| **As chosen** | 1.33 | 1.16 | 1.42 | 0.960 |
| One modelled account for both guards, with no `draft_delay.py` (commit `1da88e08`) | 1.28 | 1.01 | 1.35 | 0.946, and a drawn case 0.93 |
| That, corrected by measured trips (`8df8143b`) | 1.11 to 1.31 | 1.00 | 1.35 to 1.41 | 0.946 |
| An earlier form of it, with every right draft's row free | 1.35 | 1.19 | 1.32 | **0.62** |
| The chosen floor, lending each stream its later slack | 1.32 | 1.18 | 1.44 | 0.951, and a drawn case 0.946 |

The last column is of a stream that joins 7 to 40 others, whose drafts are right 95% of the time or are predictions.

- **Right drafts are not free to a bystander.** Off would have sent those rows too, but later, when the bystander has gone. Only a row for each stream in each trip may be refunded.
- **A modelled cost is not good enough for the floor.** It took speculation for 26% of a trip where the truth was 9%, since a stage's first eight rows cost hardly more than one. The floor has 4% to play with.
- Lending by each stream's own hit rate let 64 streams fall to 0.89. Lending on a ring with no room took 128 streams from 0.93 to 0.91.
- Giving a poor head the loan, the extra misses and the median's funds took drawn case 48 from 0.964 to 0.946. So a drafter is *proven* only at a hit rate of a half.
- Counting the last trip's savings again, for the drafts in flight, gained nothing once texts were read whole.

## What is left

- **128 streams of code with the 135M make 0.93 of off on the slower machine,** as they did before. Speculation soon rests, but the ring stays in a pattern of smaller batches whose trips are 7% longer ([F13](bugs/f13-slow-after-a-rest.md)).
- Of 100 fresh draws (`python -m tests.simulator.floor 9000:9100`), three miss by their slowest stream: 9016, 9042 and 9070, at 0.946, 0.944 and 0.945. Before, those made 0.939, 0.940 and 0.963.
  Of the next 100, on the final code, 9136 and 9192 miss at 0.924 and 0.935, both on links of 1 Mbit/s. Before, they made 0.933 and 0.932.
- At 64 streams the 360M makes 0.95 to 1.02, and on the slow machine its chat at 32 streams makes about 1.0, where no guard gives 1.16.
