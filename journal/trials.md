# Tokens on trial in the ring

**The choice.** The first stage holds back a token on trial, and every stage runs it like any other. A dropped trial ends the sequence, and a
new one starts from the committed tokens. So gateways, twins and `resume` know nothing of trials, and output stays a function of the request.

**The cost is speed, and we missed our target.** Output under a schema was to be as fast as in 0.3.0. On the toy it is 0.6 of that, and 1.3 times 0.4.0.
With SmolLM2 and no trained drafter it is about 0.85 of both. The cause is the rule itself: text that the grammar used to force is now the model's to choose.

[The recognizer](recognizer.md) says why trials exist. This entry overtakes [the first on grammars](grammars.md) for JSON and tool calls.

## Where a trial is held

| option | why not |
|---|---|
| The gateway holds the tokens, and places the stream again with a flag | Its record would have tokens that can be taken back. Hedges, `agrees_with`, deadlines and usage all assume that it has none. Each drop would also pass through admission. |
| The first stage rewinds the sequence in place | Rows on trial are sealed into the prefix cache, settled in recurrent layers and noted by the drafter. All three would need an undo. |
| The last stage computes the replacement as a trial begins, and sends it along | It saves a dropped trial one trip, but costs a search for every trial, and the replacement must survive a preemption. |
| **The first stage holds them, and starts again as after a preemption** | Chosen. Pages are named by their contents, so those of a dropped trial are true, and only useless. |

These were reasoned, and only the last was built. It is `ring/trial.py`, and one method of the scheduler.

The last stage keeps nothing of a trial. It counts the tokens on trial from the text, and says so in each verdict. On a drop it sends a `Halt`, and the new sequence's
header names the position whose draw now counts as refused. A failover just repeats the trial.

Traps that we met:

- **A drop can outrun a lost verdict.** That verdict may have settled an earlier trial, so cutting back to what is committed would cut too far and refuse the wrong token.
  A `Halt` names its position, and counts only if the text is just that long.
- **`max_tokens` within a trial.** Dropping there would bend a value by the limit, and ending early would give `length` short of `max_tokens`. So the sequence runs up to 64 tokens
  past its limit, and a shorter output is still a prefix of a longer one. Only the end of the context or of the KV cache ends an answer before the trial.
- **A silent stream looks stalled.** The first stage sends an empty commit for each token on trial. It keeps the stream from being hedged, and wakes no reader.
- **`resume` may begin within a trial that passed,** since a client can die between two chunks. It passes again. A forged one cannot be dropped, and ends with `invalid_output`.
- **`top_p` after a refusal** would need the whole set of usable tokens. With `top_p`, `top_k` or `min_p` the replacement is the likeliest usable token, which passes all three.

The bound is 64 tokens, and not the 256 that we first planned: at two tokens a second that is half of `--stall-s`.

## The rules in 0.7

[The manual](../docs/architecture.md#output-under-a-schema) has what a user needs. These are the finer points.

The last stage draws a token freely, and the grammar *reviews* it (`grammar/trials.py`). The draw stands if the text can still become valid. Otherwise the best *canonical*
token, as `json.dumps` would go on, replaces it, or the request fails, by its position alone (`grammar/guards.py`). The offsets of replaced tokens travel to the client with the tokens, as `steered`.
A token that may yet be taken back, as in an optional key or just after a value, is *tentative*. Every stage runs it, but the first stage
holds it back from the gateway (`ring/trial.py`). If it is taken back, the sequence starts again from its committed tokens, with that draw refused.

Regexes and most Lark and GBNF grammars mask the draw instead. The first stage follows a grammar too, but only to draft better (`speculation/tree/grammar_guide.py`).

## Drafts with no mask

With masks, 57% of the toy's tokens were forced and certain, and the drafter drew only among allowed tokens. Neither holds now. These are the median stream's
tokens a second on the `schemas` workload, in virtual time (`python -m experiments.grammar_drafts`), one run each. Off is 5.5.

| toy, 8 streams | |
|---|---|
| 0.4.0 | 48.1 |
| Candidates filtered, and the forced token added | 15.3 |
| The grammar reviews the drafter's draws, with the drafter's own scores for the replacement | 27.8 |
| Forced runs leave in one step, as likely as they have been | 28.1 |
| A replacement takes the longest token of forced text, so that it can be foreseen | 35.2 |
| The recognizer's later changes, and unranked draws shared among the replacements | 39.4 |

| SmolLM2-135M with retrieval, 16 requests, 8 streams | |
|---|---|
| 0.4.0 | 12.5 |
| Retrieval's candidates replaced the forced tokens. That was our bug: it has no logits, so nothing reviewed them | 7.6 |
| Mended | 9.1 |
| Layout learned for each tenant: which white space and punctuation follow which | 9.8 |
| A schema's few options drafted, as a mask's few tokens were | 11.0 |

What gained nothing: three other ways to mix the drafter's probability with the forced token's (34.2 to 36.6, against 37.0), and a second replacement
as a further candidate (29.8 against 29.2 at 25 streams, and 21.4 against 21.2 on real processes).

Real processes, 32 cores, three runs alternately, every output exact:

    relay bench --workload schemas --speculation adaptive
    relay bench --workload schemas --speculation adaptive --model SmolLM2-135M-Instruct --streams 24 --concurrency 8 \
        --max-tokens 150 --profile harbourline,layer_step_ms=0,layer_row_us=0

| | toy | SmolLM2-135M |
|---|---|---|
| 0.3.0 | 36.6, 35.7, 37.2 | 18.6, 17.9, 17.0 |
| 0.4.0 | 15.7, 19.7, 16.2 | 18.3, 18.9, 16.9 |
| Each candidate reviewed by itself | 13.3, 13.2, 11.7 | |
| A row's candidates reviewed together, with one replacement | 21.3, 21.6, 21.2 | 9.9, 10.1, 10.1 |
| With layout, and retrieval mended | 20.2, 21.2, 22.0 | 12.3, 12.9, 13.3 |
| With a schema's few options, which the toy's drafter does not use | | 15.6, 14.9, 6.6 |

The last row was not in turn with the others. In its third run the host withheld 677 s of processor time, against under 1 s in the first two.
Beside those runs, `steady` made 13.25, 13.54 and 8.33 (that same run), in turn with 0.4.0's 13.00, 13.52 and 13.25. The versions write other texts, so they are compared on the same requests and not the same tokens.

**The roofline.** At the workload's 25 streams, virtual time gives the toy 29 where 0.4.0 has 34.5, with Python free. 14% of its tokens are rejects, so a trip brings seven tokens,
which is 32 a second however cheap drafting becomes. The rest, from 29 to 21, is the first stage's processor: the guide takes 0.3 of its time, spread thinly over
NumPy records, the accounting of each piece of work, and the recognizer.

We had guessed that taking the helper's round trip away would restore 0.3.0's speed. It was half of the story: 0.4.0 had the same predictable text as 0.3.0, and this version has not.

Not tried: layout shared between tenants, which would warm it sooner but tells one tenant a little of another; the guide in compiled code;
and a drafter that is distilled on JSON. [Five later tries](sharing-the-interpreter.md#under-a-schema) gained little.
