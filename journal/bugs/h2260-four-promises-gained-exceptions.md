# H2260: Four promises gained exceptions in 0.7

State: open

## How it showed

The audit's list of promises was compared with what 0.7 set out to change. These four got weaker as a side effect, so their earlier words stand.
None gives a wrong token or a wrong bill.

| promise | what happens | cause |
|---|---|---|
| P26: a `resume` joins up | By its tokens alone it gets a 400 under `truncate_prompt_tokens: -1`, even if nothing was cut. | The record of past cache sizes was deleted, so only the fingerprint says where the prompt was cut. |
| P76: one tenant's flood refuses no other | A full front refuses a key's fifth open request, however few it has beside the flood's. | Shedding knows two kinds of caller, quiet and other, and no shares. |
| P116: a limit holds within 1.3 times | A `resume` that is larger than the limit passes it in that minute, and is paid off later. | It may not be refused for its size, and its tokens count at once. |
| P117: every POST leaves a record | A request that is shed has none. | It is refused before it is parsed, since a full front must do as little as it can. |

An independent test of the core later found that P117 also misses a request that a front refuses while it has no coordinator. A report with no bill skips the `Outbox`, so it is not sent again.

## Fix

None. P116 would hold if such a `resume` were read at the limit's pace, and P76 if the room were shared out by callers' open requests.

## Test

The first three are expected to fail, in `test_truncation.py`, `test_shedding.py` and `test_tenant_limits.py` of `tests/gateway/`. The audit's `resumes` shows the first on the real programs, and `shedding` the second and the last.
The refusal with no coordinator is expected to fail in `tests/known_issues/test_gateways.py`.
