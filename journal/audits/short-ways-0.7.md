# Runs of text, sparse limits, shared writes and kept connections, from outside

No stream was wrong, and no bill was off by more than is promised. Reading found three faults, all mended: [W2100](../bugs/w2100-text-kept-an-early-fingerprint.md), [W2101](../bugs/w2101-a-limit-set-again-missed-open-streams.md) and [H2102](../bugs/h2102-long-gossip-never-arrived.md).

By someone who wrote none of that code, on three real gateways with the toy, on two cores of an overloaded Xeon (Ice Lake, 2.8 GHz). Each was run once, and no time counts.
Tokens were compared with `relay reference`, text with the tokenizer's own, and each request's bill with what its client got. The rows from SIGTERM on were run after the fixes.

| promise | tried | verdict |
|---|---|---|
| The short way gives the same tokens, text and finish | 2,250 streams, about 430 at once, with 13,000 broken characters. HTTPS and plain, readers that stall or vanish, and `n` of 6. | Kept |
| A lost coordinator costs no token and no usage | Killed under 442 streams, and its whole gateway paused for 13 s under 437 | Kept |
| A killed gateway is short by under a second, and never over | Under 429 streams | Kept |
| A removed gateway's errors carry what was sent, and that is billed | Under 415 streams | Kept, in all 375 errors |
| SIGTERM lets open streams finish | Twice, under 150 requests with stop tokens, of which two fifths had stalling readers and `n` of 6. Then a killed coordinator. | Kept: none cut, and bills exact |
| Limits hold, but until another takes over from a lost gateway | Nine greedy tenants at two gateways. The third was paused, killed and removed, and a member of etcd was killed. | Kept: at most 1.05 of a minute's tokens. One tenant had four streams for its two, begun within 2 s of the kill. |
| A kept connection keeps nobody in | A gateway called on one after its removal | Kept: refused |
| A total is whole, or says that it is not | An accounts process paused | Kept: `--strict` failed and said why, after 23 s |

Not checked: streams that are slowed near 1.2 of a limit, links that drop packets under kept connections, lost disks, the longer gathering of a large cell, and a surge.
A control server looks at a certificate's date only in the handshake, so an expired one lasts as long as its connection. That was so before, too.

## Changed tests

| test | verdict |
|---|---|
| `test_bare_text.py` | **Was less strict.** Bare text with no template went the long way on both sides. It is compared again. |
| `test_usage_log_holders.py`, of a long log | As strict. Rows that do not change are no longer written, so they now change. A new test compares a copy with its usage log as rows open, change and leave. |
| `test_joining.py`, of who may reach etcd | As strict. A gateway must still get etcd's greeting, and a worker nothing. |
| `test_many_gateways.py`, `test_versions.py`, `scripted.py` | As strict. Only the shapes changed. |
| `tools/scale/churn.py`, `starving.py` | Stricter: an agent and its accounts again have 0.3 of a processor between them. |
| `tools/scale/clients.py`, `outcomes.py`, `host.py` | As strict. Resumes have fingerprints only if asked, and hollow workers never used datagrams. |
