# Three independent tests at the start of 0.8

Each tester had written none of the code, and had about 50 minutes on two or three busy cores of a Xeon Ice Lake. They ran `a2f0514f`, as separate processes.
None saw a wrong token. Each find showed at least twice, and not without its trigger.

| part | finds |
|---|---|
| The core, with cells and a hybrid model: 4,460 requests through 48 faults | [H3204](../bugs/h3204-a-full-disk-froze-the-cells.md), [H3205](../bugs/h3205-the-sound-cell-was-emptied.md); SIGTERM to a stage with no spare refuses new requests while any stream lasts; a front with no coordinator keeps no record of its refusals |
| The clients: 476 random cases in five dialects, and 1,262 answers through nine faults | [W3201](../bugs/w3201-a-short-ring-cut-prompts-and-refused-for-good.md); SmolLM3 often gave no answer after a tool's result, which was new since 0.7 |
| The operator's tools: upgrades from 0.5 and 0.7, restores, and 199,000 keys | A removal lost the usage of the gateway that stopped last, as in [L3000](../bugs/l3000-cut-off-gateway-was-removed.md); [S3202](../bugs/s3202-revoking-a-tenant-missed-the-file.md), [L3203](../bugs/l3203-the-last-release-could-open-the-folder.md), [H3206](../bugs/h3206-the-last-serving-gateway-was-removed.md), [W3207](../bugs/w3207-fewer-gateways-gave-a-short-total.md) |

The record of the first kept P1, P2, P13, P19, P25, P26, P28, P30, P34, P80, P90, P93, P111, P113, P116, P176, P200, P217, P222, P244 and P467.
Its cores were full, so six clients that timed out, gaps of 7 s and one gateway that stayed down were not traced.

## Tests of the fixes

Each group of fixes then had a tester who had written none of it, for about 30 minutes on a host whose load reached 190. [The index](../bugs/README.md) says which were tried.

| fixes | finds |
|---|---|
| Usage | W3300, W3301 |
| Replies and proxies | W3285, W3286, W3287 |
| Those three fixes | S3310, W3311, W3312 |
| Tags | W3280, W3281, W3282 |
| Models | W3290, H3291 |
| Moving streams | H3295, H3296 |
| Removals and witnesses | S3275, T3276 |

## Open, with no test

- **T3065: fetching ahead starves a thin ring.** 30 s after a ring forms, each joiner fetches its neighbours' layers over four connections with no limit on their rate. On links of 1 Mbit/s, 34 tokens a second fell to 17.
  One paced connection that pauses on loss should mend it. It needs real congestion, and we found no deterministic test.
- **A restore after Ctrl-C names a gap in a whole total** (68 of 68 requests, seen once). Ctrl-C tells no other gateway, so the old disk cannot be told from one that lost something.

## Leads that nobody has followed to the end

- A coordinator logged 13 tracebacks of uvloop while 22 workers joined: a write to a TLS link whose socket was closed. Neither a peer's reset nor a dial that is cancelled as its handshake ends gives that.
- A bill was 560 of 157,780 tokens short after fronts were killed, which the manual allows.
- Restoring only `accounts/` after a gateway was killed can give a short total in silence. After Ctrl-C it no longer does (W3301).
- A container or systemd kills the process that sends the rest of a very large reply after its front has gone (H392).
- A client that sends more after Ctrl-C may lose its ending.
- A slow `openssl s_client` that asks for new keys under `Connection: close` dies of a broken pipe before it has read all that its kernel holds, and is billed in full (4 of 4).
- With keys' norms whose gain is 30, the 8-bit cache was off by 8.4% in a synthetic model, against 1.3% at 16 bits.
- A `resume` of a finished answer is billed, and meets no limit.
- An upgrade by two clusters carries over no revocations.
- `relay complete` prints a traceback if its output is full, or is Latin-1. A list of 65 prompts gets "Input should be a valid integer".
- SmolLM3's template turns `src/thinking.py` in a system message into `srcing.py`, and switches thinking on.
- A restart of `relay up` undoes `relay config set`, and the manual does not say so.
- The audit's judge can compare a failed reply with the wrong one of two models ([the last audit](86e8e0c4.md#five-verdicts-that-were-overruled)).
