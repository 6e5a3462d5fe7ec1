# Should a middle stage correct drafts early?

**The problem.** The first stage learns that a draft was wrong a whole trip later, about 220 ms at 300 streams. Stages
in the middle of the ring have already run more of the model, so a small drafter there should be better informed.
Melbourne has run four of the toy's eight layers, and is 40 ms away there and back. Perth has run six, but its way back
takes 60 ms, so its answer would come only some 40 ms before the last stage's. Could either tell the first stage in time
to start the right branch?

**The choice.** No. We built it, and it gains 2% if its weights are free, and nothing once they are paid for. The first
stage's own second choice, which [is already in flight](draft-trees.md), mends as many misses. The code is in
`experiments/correction/` at commit 7713070, which is where the commands below run.

```
Sydney (layers 1, 2) ──20 ms──> Melbourne (3, 4) ──50──> Perth (5, 6) ──60──> Brisbane (7, 8)
   ^<───── a correction, 20 ────────┘                       │                      │
   ^<───── a correction, 60 ────────────────────────────────┘                      │
   ^<───── the true token, 30 ─────────────────────────────────────────────────────┘
```

## What we built

The middle stage hands its batch on, and then runs a small drafter over the same rows, at a modelled cost of 0.44 of a
layer. It sends its four best tokens for each row straight to the first stage. The first stage combines them with its
own drafter's probabilities, as a product of powers that we fitted on 20 requests. [The draft budget](draft-budget.md)
then opens the branches that have become likely enough, and stops extending those that have not. Nothing is cancelled or
rolled back.

The middle drafters are real: 110,000 weights each, distilled for 11 minutes on two cores of a busy machine. They see
the n-gram index's suggestion, but get no feedback from the last stage.

| drafter, on `steady` | its first choice is right | combined with the first stage's | it is right where the first stage's is wrong |
|---|---|---|---|
| The first stage's, after layer 2 | 0.756 | | 0.48, for its own second choice |
| After layer 4 | 0.731 | 0.770 | 0.29 |
| After layer 6 | 0.808 | 0.820 | 0.48 |

The last column is most of the answer. Even six layers in, a drafter mends no more misses than a second choice that is
known before the row leaves the first city.

An earlier probe had said the same. Its drafters had 1,500 training steps and no n-gram suggestion or feedback, and
drafted held-out tokens on which the first stage's drafter scored 0.758, and its second choice 0.47 of the misses.
Longer training would raise these figures.

| after layer | cost, in layers | hit rate | right where the first stage's is wrong | differs where the first stage's is right | when they differ: this one is right, the first stage's is |
|---|---|---|---|---|---|
| 4, an MLP | 0.26 | 0.528 | 0.22 | 0.37 | 0.12, 0.62 |
| 4, with attention | 0.43 | 0.727 | 0.30 | 0.14 | 0.29, 0.41 |
| 6, an MLP | 0.26 | 0.756 | 0.42 | 0.14 | 0.36, 0.37 |
| 6, with attention | 0.43 | 0.808 | 0.47 | 0.09 | 0.48, 0.27 |

## On a ring

This is the median stream's tokens a second, in [virtual time](README.md#the-setup-behind-the-figures), on a recording
of `steady` with [the first drafters](first-drafters.md). There is one deterministic run of each.

    python -m experiments.correction.fit l4.safetensors 4 16,112 11 2
    python -m experiments.correction results/traces harbourline,harbourline:30,harbourline:1,thin,lan l4.safetensors:0.7

| | 300 streams | 30 streams | one stream | one, with the lowest price at 0.001 | 300 on `thin` | 300 on `lan` |
|---|---|---|---|---|---|---|
| No correction | 14.33 | 22.6 | 20.4 | 28.4 | 9.69 | 26.5 |
| After layer 4, weights free | 14.61 | 23.0 | 20.2 | 28.8 | 9.70 | 26.5 |
| After layer 6, weights free | 14.38 | 22.6 | 18.2 | 28.0 | 9.59 | 26.6 |
| After layer 4, weights paid for* | 14.34 | | | | | |
| The same, and right 0.05 more often* | 14.84 | 23.5 | 20.4 | 28.6 | 9.53 | 26.3 |

\* These two rows are synthetic. By our rules all drafters together may hold 15% as many weights as the model, and ours
already held 14.8%, so a middle drafter takes a third of the allowance from the others. We charged that as 0.01 off the
first stage's hit rate; in short trainings, 50,000 to 100,000 weights had been worth 0.005 to 0.02. The first stage's
drafter had also trained far longer, so the last row turns 0.05 of the middle one's drafts from misses into hits, at
random. That is generous, since real drafters tend to miss the same tokens.

The budget discounts a draft that leaves long after its parent, and these runs forgave part of that delay. Forgiving
none gave 14.65 after layer 4, so the setting hardly matters on a full ring. On `thin` and `lan`, rows are mostly too
expensive for the middle drafter to run at all.

## What misled us

Rejects fall steeply, from 69 a request to 37 with a drafter after layer 6. Speed does not follow. A branch that leaves
40 ms before the verifier's answer turns a reject into an accept, but saves only those 40 ms. Also, with our first and
weaker drafter on the first stage (0.695), a correction after layer 4 gained 6%. Training that drafter for longer took
most of the gain away.

So even on generous assumptions the gain is under 4%, and for that we would need another drafter, a new message, and one
more link that can fail. Adding 0.03 to the first stage's hit rate gains 5%. The idea would deserve another look on a
ring whose first stage holds too few layers to draft well, and whose second stage is near.
