# D302: Some tests and checks could not fail

State: mended.

## How it showed

An independent review of `df50ad1e`. The audit called P26 and P47 kept, while the README admitted misses of both.

## Cause

- The test of F9 and F13 ran one seed, and took either verdict.
- The audit resumed only what a fault happened to cut, never a truncated prompt, and overlooked a tool call that was sent twice.
- It lost each city once, and for too long to be a false alarm.

## Fix

- `tests/known_issues/test_benchmark.py` runs every seed, and fails on a miss.
- The audit's `resumes` resumes answers from anywhere by their tokens alone, one of them with a prompt that was cut to the KV cache.
  In every scenario, a call that a resumed Responses or Messages stream sends again breaks P26.
- Its `cities-brief` loses one city three times. That broke P47: see [T46](t46-home-after-a-false-alarm.md).

Two changes of tests were read by someone who had not made them:

| test | change | verdict |
|---|---|---|
| `tests/scale/test_whole_runs.py` | A gateway is lost among seven, and not three | Every bound stayed, but the case of three was gone. It is back. |
| `test_one_rings_machines_are_changed_only_with_consent_and_a_reboot_undoes_nothing` | It gained load. A reboot without the new model's files must be refused, where it had served the old model. | Stricter, up to `df50ad1e` |

## Test

Those above. They add about two minutes of one core.
