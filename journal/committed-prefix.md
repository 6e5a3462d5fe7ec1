# Who owns the committed prefix

*The choice.* The gateway, and behind it the client, owns the committed tokens. Nothing on the token path is replicated.

**The problem.** A token that a client has seen is final. Any process may die, so something that survives
must know exactly which tokens those are. This was settled by argument, and then tested; only the chosen design was built.

| owner | why not, or why |
|---|---|
| The head | It is a stage, and dies like one. It also commits before the client has seen anything. |
| etcd, or a replicated log | A write for each verdict is about 1,500 a second for one ring, each a WAN round trip on the token's path. And the log would still not know what the client had received. |
| **The gateway, and behind it the client** | Output is a function of prompt, settings and seed. So the tokens so far are a complete checkpoint, and whoever holds them can have the rest recomputed. |

So there is one remedy for everything. A new generation, a lost link to a head, a ring that stays down: the
gateway places the record again under a new ticket, and ignores the old one. When the gateway itself dies,
the client does the same with `resume`. Tokens carry their absolute offset, so a repeat is dropped. A token
that was verified but lost on the way is simply verified again, and comes out the same.

**What it costs.** A head ends all of a gateway's attempts when their connection breaks, even for a blip.
We could have had the two reconcile, but placing again finds every page in the prefix cache, so it takes
a trip or two, and it is the path that every fault already exercises.

**What it leans on.** Exact arithmetic. Were a recomputed row to differ in one bit, a resumed stream could
differ from the unbroken one, with nothing to show it. Hence the fingerprint that every node must match.

**What we got wrong.**
- We first let streams that were back decode at full pace while others still waited to be prefilled. On
  starved cores (load 66 on 32) the last of 300 streams then resumed after 48 s, as the resume rate fell from
  16 a second to 4. While any stalled stream waits, newest tokens now get at most a tenth of a step.
- A new request got a 503 in the moment between a new plan and its first batch coming round. It now waits for that ring.

The simulator's planted "resume off by one" shows that the checks would catch a mistake here.
