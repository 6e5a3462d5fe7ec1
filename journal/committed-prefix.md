# Who owns the committed tokens

**The problem.** A token that a client has seen is *committed*: it may never change. Any process may die, so something
that survives must know exactly which tokens of each stream are committed.

**The choice.** The gateway (the HTTP front end) keeps each request's prompt, settings, seed and committed tokens. The
client's own copy is the backup for the gateway's. Nothing on a token's path is replicated. We settled this by argument
and built only the winner.

| owner | for and against |
|---|---|
| The first stage | It dies like any other stage. It also commits a token before the client has seen it. |
| etcd, or another replicated log | One write for each verifier's answer is about 1,500 writes a second for one ring, and each puts a WAN round trip on the token's path. The log would still not know what the client had received. |
| **The gateway, and behind it the client** | The output is a function of the prompt, the settings and the seed. So the tokens so far are a complete checkpoint, and whoever holds them can have everything else recomputed. |

This gives one remedy for every failure. Whether a stage was replaced, the link to the first stage broke, or a ring
stays down, the gateway submits the request again with its committed tokens, under a new id, and ignores answers to the
old id. When the gateway itself dies, the client does the same on another gateway, with the `resume` field. Tokens carry
their offset in the output, so a repeat is dropped. A token that was verified but lost on its way is verified again, and
comes out the same.

**What it costs.** When its connection to a gateway breaks, even for a moment, the first stage ends all of that
gateway's sequences. The two could reconcile their lists instead. But a resubmitted request finds all its pages in the
prefix cache, so it loses only a trip or two, and every other fault already exercises that path.

**What it depends on.** [Batch-invariant arithmetic](exact-arithmetic.md). If a recomputed row differed in one bit, a
resumed stream could differ from the unbroken one, with nothing to show it. That is why every node must have the same
fingerprint of weights and kernels.

## What we got wrong

- After a failover, we let streams that were back decode at full speed while others still waited for their prefill. On
  starved cores (a load of 66 on 32), streams resumed at 4 a second instead of 16, and the last of 300 took 48 s. We
  then limited decoding to a tenth of each step for as long as any stalled stream was waiting.
- A new request got a 503 if it came between a ring's repair and the return of its first batch. It now waits for that
  ring.

To see that the checks would catch a mistake here, the simulator's tests plant one: a resume that is off by one token.
