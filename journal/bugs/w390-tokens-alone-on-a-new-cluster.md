# W390: a new cluster goes on from another model's tokens

State: mended

## How it showed

[W75](w75-resume-of-a-cut-prompt.md) left it. A `resume` with no fingerprint, sent to a second cluster that has only ever had one model, gets a 200 whichever model wrote its tokens.

## Cause

Such a request is the same, byte for byte, as one that resumes the cluster's own stream. Only generating the tokens again can tell the two apart.

## Fix

Every such `resume` is now generated again first, with its tokens as drafts, and with keep-alives. The record of which models a name has had, which said when to do that, is gone.

The accounts could often show that an answer began here, but not that its last tokens did: they lag behind the client, and name a model only by its name.

## Test

`test_a_new_cluster_does_not_go_on_from_another_models_tokens_alone`, in `tests/gateway/test_resume_checks.py`.

## Cost

On an idle ring of the toy over Harbourline's links, a `resume` after 250 tokens has its next after 1.1 s, and not 0.26 s. Without speculation it takes as long as those tokens first did.
On a full ring, in the audit, such checks took 8 s and more. That audit also found that their keep-alives were only comments, so they are now empty chunks, with no fingerprint.
A lost front's clients all do that work at once, unless they send the `system_fingerprint`, as an error's `committed` and Relay's own client do.
A `resume` that is used to put words in a model's mouth now needs the fingerprint.
