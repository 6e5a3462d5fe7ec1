# W1042: A call that is resumed across the upgrade from 0.5 has its start twice

State: mended

## How it showed

An independent test of the clients found it. A streamed chat was cut inside a call on 0.5, and resumed on 0.6 by `token_ids` alone.
The parts joined into `{"cmd": "rm -r project"cmd": "rm -r project/build", "n": 12}`, which is not JSON, with `tool_calls` as the ending (P26).

## Cause

0.5 streamed arguments as they came. Since [W932](w932-cut-call-is-repaired-and-run.md) a client has at most `{` of an unfinished call, so a resumed stream sends all the rest. Both versions write the same tokens, so the replay passes.

## Fix

The request is byte for byte that of a client whose stream began on 0.6, and which needs all the arguments. So both get a 400: once a call has begun, a `resume` needs its `system_fingerprint`, which names its version.
That [narrows P173 and P175](../resume-by-tokens-alone.md). Undoing W932 would have brought back a worse bug.

## Test

`test_once_a_call_has_begun_a_resume_needs_the_fingerprint`, in `tests/gateway/test_resume_checks.py`.

## Cost

A client that keeps only token ids must keep the fingerprint too, or ask again. An error's `committed` and `relay.client` already send it.
