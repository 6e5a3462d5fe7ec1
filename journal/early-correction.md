# An early correction from a middle stage

*The choice.* A middle stage that corrects the first one early gains at most 2%, so it is not in.

**The problem.** The head learns of a wrong guess a whole trip later, about 220 ms at 300 streams. Melbourne
has run four layers, and is 40 ms away there and back. Perth has run six, but its way back is 60 ms, so its
word comes only some 40 ms before the tail's. Could either tell the head in time to start the right branch?

**What we built** (`experiments/correction/`, which runs only at commit 7713070). The middle stage hands its batch on, runs a small head over the
same rows, pays its modelled share (0.44 of a layer), and sends four choices for each row straight to the head.
The head pools them with the early head's, by a product of powers fitted on 20 requests. The budget then opens the
branches that are now worth the price, and stops feeding those that are not. No epoch changes, and nothing is
cancelled. The budget discounts a guess that leaves long after its parent, so we also tried forgiving part of that delay.

The middle heads are real: 110,000 weights each, distilled by the usual recipe for 11 minutes on two cores
of a busy machine. They get the n-gram hint, but no feedback from the tail.

| on `steady` | first choice right | pooled with the early head | right where the early head is wrong |
|---|---|---|---|
| the early head, after layer 2 | 0.756 | | its own second choice: 0.48 |
| after layer 4 | 0.731 | 0.770 | 0.29 |
| after layer 6 | 0.808 | 0.820 | 0.48 |

That table is most of the answer. Even six layers in, a head mends no more misses than the early head's second
choice does, and [that is already in flight](draft-trees.md).

**Measured.** The production ring in virtual time, on a recorded `steady` with the shipped heads, at commit
7713070; one run each. Median tokens a second:

    python -m experiments.correction.fit l4.safetensors 4 16,112 11 2
    python -m experiments.correction results/traces harbourline,harbourline:30,harbourline:1,thin,lan l4.safetensors:0.7

| | `harbourline`, 300 | 30 streams | lone | lone, price floor 0.001 | `thin` | `lan` |
|---|---|---|---|---|---|---|
| no correction | 14.33 | 22.6 | 20.4 | 28.4 | 9.69 | 26.5 |
| after layer 4, weights free | 14.61 | 23.0 | 20.2 | 28.8 | 9.70 | 26.5 |
| after layer 6, weights free | 14.38 | 22.6 | 18.2 | 28.0 | 9.59 | 26.6 |
| after layer 4, weights paid for* | 14.34 | | | | | |
| that, and 0.05 more often right* | 14.84 | 23.5 | 20.4 | 28.6 | 9.53 | 26.3 |

\* Synthetic. All heads share 15% of the model's weights, and the shipped ones use 14.8%, so a middle head takes a
third of the allowance from them. We charged that as 0.01 off the early head's hit rate; in short trainings,
50,000 to 100,000 weights were worth 0.005 to 0.02. The early head has also trained far longer, so the last row
gives the middle head 0.05 for nothing, by mending its misses at random. That is generous: real heads miss together.

Forgiving none of the delay gave 14.65 after layer 4, so that setting hardly matters on a full ring. On `thin`
and `lan` the price is mostly too high for the middle head to run at all.

**What misled us.** Rejects fall steeply: from 69 a request to 37 after layer 6. Speed does not follow, because a
branch that leaves 40 ms before the verdict turns a reject into an accept and saves only those 40 ms. With the
first, weaker early head (0.695), layer 4 gained 6%. Training the early head for longer took most of that away.

**Verdict: not adopted.** It gains 2% with free weights, nothing once they are paid for, and under 4% on generous
assumptions. For that it needs a third head, a new message, and a link from a middle stage to the head that can
fail. Adding 0.03 to the early head's hit rate gains 5%. It would deserve another look on a ring whose first stage
holds too few layers to guess well, and whose second is near.
