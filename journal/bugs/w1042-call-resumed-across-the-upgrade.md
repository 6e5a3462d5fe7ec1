# W1042: A call that is resumed across the upgrade from 0.5 has its start twice

State: open

## How it showed

An independent test of the clients found it. A streamed chat was cut inside a call on 0.5, and resumed on 0.6 by `token_ids` alone.
The parts joined into `{"cmd": "rm -r project"cmd": "rm -r project/build", "n": 12}`, which is not JSON, with `tool_calls` as the ending (P26).

## Cause

0.5 streamed arguments as they came. Since [W932](w932-cut-call-is-repaired-and-run.md) a client has at most `{` of an unfinished call, so a resumed stream sends all the rest. Both versions write the same tokens, so the replay passes.

## Fix

None was built. The request is byte for byte that of a client whose stream began on 0.6, and which needs all the arguments.
Refusing both would break P173 and P175 on every cluster that has ever run 0.5. Undoing W932 would bring back a worse bug.
A `resume` with its `system_fingerprint` names its version, and an error's `committed` and `relay.client` send that.

## Test

`test_a_call_that_was_cut_on_the_last_release_is_refused_or_joins`, in `tests/known_issues/test_cut_calls.py`, is expected to fail.

## Cost

None.
