# Shedding, gathered tokens, rate limiters and the accounts process, from outside

No stream was wrong, no bill was too high, and none was short by more than is promised. Reading found three faults, all mended: [L1760](../bugs/l1760-restarted-coordinator-forgot-a-hung-front.md), [H1761](../bugs/h1761-resumes-kept-out-quiet-callers.md) and [D1762](../bugs/d1762-notice-of-lost-usage-was-short.md).

By someone who wrote none of that code, on real programs with the toy, on four cores of an overloaded Xeon (Ice Lake, 2.8 GHz). Each was run once. Streams were compared with `relay reference`, and bills with what clients got.

| promise | tried | verdict |
|---|---|---|
| A lost coordinator costs no token and no usage | Killed under 440 streams, each with its own tenant | Kept: all 440 bills exact |
| A killed front or gateway is short by under a second, and never over | Each under 440 streams, and a front whose streams had just moved | Kept: 0.18 s for a front, and 0.54 s for a gateway |
| The short way gives the same text | 78 streams in five dialects, among 450 others: broken characters, `%`, stops, scores, echo and `n`. Also 12 resumes. | Kept: as the same requests gave whole, at rest |
| A flood keeps out no quiet caller | A front that ran a fifth of the time, with 575 streams open | Kept: 527 of the flood's 600 refused, and none of 40 quiet requests, 40 resumes and 40 calls to `/health`. No stream was cut. |
| Limits hold, but until another takes over from a lost gateway | Each of three members of etcd lost in turn, with two greedy tenants in every shard | Kept: at most 1.16 of a minute's tokens. Only the lost one's tenants passed their two streams, with four, begun within 3 s. The longest wait was 2.7 s. |
| A total is whole, or says that it is not | The accounts processes killed at random, one paused, and one with a full disk | Kept: every total was exact. With the paused one, `--strict`, `remove` and `drain` all failed and said why. |
| A stop loses no usage | SIGTERM with the accounts process paused | Kept, but it took 90 s |
| A state folder of 0.6 opens whole | Two gateways, one killed with a stream open | Kept |

Not checked: a real loss of power, shedding because every cell is late, and a kill of the accounts process in the middle of a removal.

## Changed tests

| test | verdict |
|---|---|
| `test_settling.py`, `usage_log_agents.py` | As strict. Only the shapes changed. |
| `test_keeping_usage.py` | Stricter: the full disk covers one more process. |
| `test_pacing.py` | It tested only the module that was deleted. |
| `tools/scale/clients.py` | Sound. A refused request's last try is awaited, and a stream that has begun has the same 60 s. |
| `tools/scale/outcomes.py` | **Was too lenient.** In a run with a surge it excused any 429 at any time, and a reply that ended with no token. It now excuses only `full`, for a request first sent during the surge. |
| `tools/scale/churn.py` | **Less strict by default.** The work that had 0.3 of a processor now has up to 0.6. `--share 0.15` gives the old total, and has not been run. |

`test_whole_runs.py` failed once, for a lost stage, at a load of 140 on 32 cores. Nothing was wrong or cut, but it found no stream of the other ring running at the loss, which comes 4 s after the first request.
The load is the likely cause, and that is not shown.
