# H1761: At a full front, one key's resumes kept out quiet callers, and a long resume was refused

State: mended

## How it showed

By reading. Resumes and each key's first four requests shared one room, and nothing bounds one key's resumes. So one large tenant that came over from a lost gateway could fill it, as could many quiet tenants.

A front also searches only a body's first 64 KB for `resume`, and Relay's own client put that after the prompt.

## Fix

Resumes and quiet callers each have a room. The client sends `resume` first, and the manual tells others to.

## Test

`test_resumes_and_quiet_callers_do_not_keep_each_other_out` in `tests/gateway/test_shedding.py`, and `test_a_full_gateway_can_tell_the_resume_of_a_long_prompt` in `test_retrying.py`.

## Cost

A late front may hold three times its room, where it was twice.
