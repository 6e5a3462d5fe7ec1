# Measuring the heads

**At a planted hit rate of 0.75, all three drafters meet their targets at 1, 8 and 32 streams.** The floor of 0.95 fails in three other
cases. SmolLM2 is still slower than at `0eb620f` on questions and at 300 streams. [Drafters](benchmark-runs.md#planted-heads)
has the ratios and commands; this entry has the method and every run.

## Which off?

Our first figures (3.4, 2.2 and 1.5 for EAGLE-3; 3.2, 2.0 and 1.13 for MTP; 3.2, 2.1 and 1.5 for a sibling) were partly divided by an off
from older code. There are two honest choices, and we tried both.

| off is | for | against |
|---|---|---|
| a ring of its own, on the same machines | Its layers are split evenly, as a user's would be. | It is minutes away from on, and the machines' neighbours come and go. It gave 3.19, 2.87 and 2.51 at 1, 8 and 32 streams. Seven minutes later a head that is *always wrong* gave 3.35, 3.22 and 2.76: a false gain of up to 12%. |
| **asked of the same ring, in turn with on** | Both share the same minute. | The 8B is split 6, 9, 9, 8 to make room for its drafter, which by the planner's costs slows its slowest stage by 4.6%. The 35B's own ring gave 4.33, 3.70 and 3.36, against 4.53, 3.93 and 3.15 this way. |

The drift is larger than the bias, so we chose the second. The 8B's ratios at 32 streams may be up to 5% high.

## Every run

Each cell is the median stream's tokens a second in each run, on / off. The 8B with EAGLE-3 ran at `bbfc474`, but for 0.85; that and all
the rest ran at `05905dd`. There were four rings of machines, so compare only within a cell. Answers had 128 tokens at 0.75, 64 at a context of
12,000, 48 at a hit rate of zero and otherwise 96. A lone stream's off had 24.

| drafter | hit rate | 1 stream | 8 | 32 |
|---|---|---|---|---|
| EAGLE-3 | 0.75; targets 3.0, 2.2, 1.4 | 11.05, 10.65, 11.05 / 3.26, 3.50, 3.57 | 8.30, 7.89, 8.14 / 3.44, 3.42, 3.40 | 4.21, 4.45 / 2.88, 2.87 |
| | 0.6 | 9.70, 8.35, 10.23 / 3.55, 3.60, 3.71 | 6.28 / 3.43 | 3.99 / 2.85 |
| | 0.85 | 15.41, 12.29, 9.99 / 3.41, 3.16, 2.45 | 6.59 / 2.87 | 4.29 / 2.47 |
| | 0.75, less 3% a level | 10.99, 9.28, 10.37 / 3.32, 3.32, 3.50 | 7.25 / 3.48 | 3.73 / 2.80 |
| | 0.75, at 12,000 | 7.72, 7.98 / 3.06, 3.03 | 4.27, 4.24 / 2.50, 2.59 | refused |
| | 0 | 3.59, 3.47 / 3.61, 3.51 | 3.43, 3.38 / 3.40, 3.37 | **2.61, 2.37 / 2.71, 2.71** |
| MTP | 0.75; targets 2.3, 1.5, 1.15 | 13.54, 16.14, 15.37 / 4.55, 4.53, 4.50 | 7.76, 7.85, 7.64 / 3.89, 3.95, 3.93 | 4.56, 4.25 / 3.05, 3.24 |
| | 0.6 | 9.61, 11.49, 11.35 / 4.41, 4.34, 4.43 | 6.18 / 3.76 | 3.70 / 3.15 |
| | 0.85 | 14.56, 15.46, 18.72 / 4.35, 4.40, 4.29 | 8.62 / 3.60 | 4.39 / 2.98 |
| | 0.75, less 3% a level | 11.78, 12.71, 12.02 / 4.24, 4.17, 4.38 | 7.18 / 3.75 | 4.48 / 3.18 |
| | 0.75, at 12,000 | 11.01, 11.37 / 4.25, 4.16 | 5.64, 7.34 / 3.72, 3.78 | **2.36 / 2.47**, with `--max-queue-s 3600` |
| | 0 | 4.37, 4.42 / 4.43, 4.40 | 4.05, 3.91 / 3.86, 4.08 | 2.99, 3.34 / 3.16, 3.36 |
| sibling | 0.75; targets 2.7, 1.9, 1.1 | 11.19, 10.45, 10.71 / 3.71, 3.68, 3.69 | 7.32, 6.55, 7.05 / 3.51, 3.50, 3.51 | 3.70, 4.61 / 3.03, 3.11 |
| | 0.6 | 10.58, 8.33, 11.10 / 3.68, 3.56, 3.67 | 5.66 / 3.51 | 3.65 / 2.99 |
| | 0.85 | 16.28, 13.77, 17.85 / 3.65, 3.65, 3.69 | 9.01 / 3.47 | 4.05 / 2.93 |
| | 0.75, at 12,000 | 3.05, 3.15 / 3.20, 3.29 | **2.34, 2.40 / 2.60, 2.53** | refused |
| | 0 | 3.65, 3.64 / 3.49, 3.49 | 3.40, 3.52 / 3.39, 3.47 | 2.92, 3.09 / 2.92, 2.85 |

A sibling carries no state from level to level, so no loss with depth can be planted in it. The slowest stream kept the floor wherever the median did, except
for MTP's 32 at 12,000: 1.96 against 2.27. The machines slowed during EAGLE-3's runs at 0.85, as its off shows. A refusal is a 429: the gateway seems to count a cached
prompt as work to be done.

**The first token.** The 35B's latest came after 2.49, 2.59 and 2.60 s at 8 streams, against off's 1.98, 2.05 and 2.05 (at 0.6, 0.85 and with the loss), and after 5.60
against 4.45 at 32 streams with the loss. In those on ran first, and at 8 streams a ring's first run is slow either way: 2.28 s and then 1.95 and 1.75 at 0.75, and 2.57 on a ring
that never speculates. EAGLE-3 at 12,000 and 8 streams took 4.65 and 5.92 s, against 4.09 and 4.67. At 0.85 and 8 streams it took 3.22 against 2.14.
MTP's 32 at 12,000 took 8.64 against 6.29.

**Checking.** Decoding these outputs a token at a time would take longer than making them, so `replay.py` reads each whole through the unsplit model and draws every
token again. It passed 1,163 outputs, and the other 604 were the same requests and tokens as some of those. Twelve were also decoded a token at a time. At 12,000 it
passed two of each model's, and the 8B's 36 were the same with either drafter.

## Beside llama.cpp

Its RPC split can use the EAGLE-3 head, and gained nothing by it. This is one stream of the 8B, with eight layers on each machine. Relay ran
on the same machines four minutes after the last of these, at `f057f6e`.

| | tokens a second | drafts accepted |
|---|---|---|
| llama.cpp, with no head | 2.32, 1.88, 2.37 | |
| with the head, 3 drafts at a time | 1.81, 2.23 | 28%, 44% |
| with 7 at a time | 1.70, 1.91 | 19%, 23% |
| Relay, off | 3.85, 3.80, 3.70 | |
| Relay, with the head | **14.38, 12.71, 12.33** | |

A round of drafts gave it about 2.2 tokens, but took 2.3 times as long as a plain step, or more. We did not find out why. The head and the output matrix stayed on the
first machine, so that no logits crossed a link. TCP was BBR.

```sh
llama-server -m 8b.gguf --rpc A:9000,B:9000,C:9000 -ngl 25 -ts 1,1,1.125 -ot '^output=CPU' -t 8 --no-repack --fit off \
    --parallel 1 --ctx-size 1024 --cache-ram 0 --ctx-checkpoints 0 \
    -md head.gguf --spec-type draft-eagle3 -devd none -ngld 0 -td 8 --spec-draft-sampling probabilistic
python -m experiments.large_models.on_over_off URL --modes on --streams 1
```

## SmolLM2 against `0eb620f`

The two versions ran in turn on the same four machines, with the same 20-minute drafter, and each output equalled its own version's reference. Their attention
rounds differently, so their texts differ. A run at 8 streams is 16 requests, with a seed of its own. Each cell is `bbfc474` / `0eb620f`, in the median request's tokens a second.

| | questions, 8 streams | code, 8 streams | code, 300 streams | its total | its first token's p99, s |
|---|---|---|---|---|---|
| as it comes | **7.34, 6.83 / 7.89, 7.50** | 13.8, 15.9 / 12.0, 13.4 | **6.17 / 6.49** | 1,118 / 1,063 | 5.9 / 6.3 |
| distilled | 12.8, 12.0 / 13.3, 11.8 | 22.1, 28.2 / 22.5, 17.6 | **5.48 / 6.78** | 1,120 / 1,290 | 10.4 / 6.7 |

Code at 8 streams is no slower, but varies much with its text. Questions by retrieval lost 7 and 9%. A suspect, untested: the planner now gives the first
stage five layers where it gave eight, so retrieval matches shallower states. The distilled drafter lost 19% at 300 streams, in one run.

Off came last: 5.24 for questions and 4.91 for code, over 80 tokens. At 300 streams it made only 2.66, with a first token's p99 of 45 s. Another ring slowed in the same
minutes, so we suspect the host, and do not divide by it.
