# F9: On `thin`, first tokens are sometimes much later with speculation

State: open. The cause is the link's uneven rate, which speculation off has too. Nothing that was tried has been kept.

## How it showed

In one pair of six, the p99 was 1.87 times off's: `relay bench --profile thin --repeats 6`. Found in the review of `bdec4ca`.

## Cause

Prompts alone overfill that link, so a first token waits out a backlog, and a small change in the link's rate is a large one in that wait. In virtual time with
the real datagram protocol, no draft is sent while `steady`'s backlog lasts. Yet moving its arrivals by under 5 ms moves the rate between 6,200 and 6,950 rows a second.
The rate drops for seconds after the link has overflowed, and when that happens is luck. So a pair compares two throws of the same die.

| the first token's p99 in virtual time, s, by seed | `steady` | the 100 requests of `tests/simulator/thin_links.py` |
|---|---|---|
| off | 7.9, 8.5, 7.8, 7.6 | 1.2, 4.0, 1.3, 4.4 |
| on | 7.8, 10.2, 7.2, 8.1 | 2.7, 3.5, 3.0, 3.7 |

## Fix

None is kept. These were tried, on `steady` with speculation on, and on the 100 requests with it off.

| tried | `steady` | 100 requests |
|---|---|---|
| **Backing off to 0.7 of the window at the least,** and not to 0.25 (`_DEEPEST_BACK_OFF`) | 7.8, 7.7, 6.8, 7.4 | 0.84, 0.87, 0.84, 0.83 |
| Capping a link's cost for a row at what rows lately took, and not twice that | 7.5, 9.4, 6.7, 7.4 | 0.8, 1.2, 0.8, 1.2 |
| Pacing at 1.6 times the known capacity | | 1.1, 3.9, 1.1, 4.3 |
| Forgetting that capacity after 2 s | | 1.1, 3.8, 1.0, 4.1 |
| Allowing 100 ms of queue, or 10 | | 1.1, 4.0, 1.0, 4.1; 1.5, 4.8, 1.3, 5.0 |

The first is the one to follow up. It changes congestion control on every link, and has not been tried on real packets, beside TCP, or on a link that suddenly narrows.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`.
