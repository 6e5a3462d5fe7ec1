# W390: a new cluster goes on from another model's tokens

State: open

## How it showed

[W75](w75-resume-of-a-cut-prompt.md) left it. A `resume` with no fingerprint, sent to a second cluster that has only ever had one model, gets a 200 whichever model wrote its tokens.

## Cause

Such a request is the same, byte for byte, as one that resumes the cluster's own stream. Only generating the tokens again can tell the two apart.

## Fix

None. Send the `system_fingerprint`, as an error's `committed` and Relay's own client do.

Checking every such `resume` would mend it, and is one condition in `RequestHandler._admit`. It was not chosen: on an unchanged cluster, the documented `resume` would then wait for as long as its tokens first took, if speculation is off.
A lost front's clients would all do that work again at once.

## Test

`tests/known_issues/test_resuming.py` is expected to fail.

## Cost

None.
