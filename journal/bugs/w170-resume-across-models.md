# W170: A stream that was resumed by its tokens alone could go on with another model's

State: mended

## How it showed

In the audit, after `relay model replace`: a 200, and an answer that neither model would have given.

## Cause

Only a `system_fingerprint` said which model a stream had begun on, and it is optional.

## Fix

Once a name has had other tokens, such a `resume` is first generated again from its start, with its tokens as drafts, and is refused if they differ (`front/reply/replay.py`).
Refusing them all would have been simpler, but would have broken documented clients for good, after one replacement. A spec's id now begins with a digest of what decides its tokens, so a mere setting costs nothing.

## Test

`test_tokens_alone_resume_a_stream_only_if_the_present_model_would_have_written_them`.

## Cost

Such a `resume` is silent while it is checked, and that work is not billed. A model or version that a state folder had before 0.5 is not known.
