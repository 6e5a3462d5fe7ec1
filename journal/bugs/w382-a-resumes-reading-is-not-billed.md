# W382: A resume's prompt, and the replay that checks it, are not billed

State: mended

## How it showed

From a review of the accounts' design.

## Cause

An answer counts each prompt once, though a ring may read it and the resumed tokens again for every resume. A client can bring that about, within its limits.

It could also gain by it, and ask new questions of a long prompt that it had paid for once. It could change the tokens after the last mark that both attempts had, or dictate tokens by `logit_bias` or a grammar.

## Fix

[Each request is billed by itself](../bills.md): a resume's prompt and earlier tokens are its input, and its `usage` says so. The replay that checks a resume by tokens alone reads just those.

### What 0.6 tried

A resume also marks round places after the tokens that it brought. Once it gets as far as its answer had, one of those proves them all. And marks are salted with the fields that can dictate tokens.
So such a resume is a new request, and pays for its prompt.

The rule is that a resume is forgiven only what its own answer was billed for, and that each attempt pays for one resume. Every other token that a caller is sent is billed, with its prompt.
What is left is reading that gives the caller no new token. Usage is what clients were told (P113), so that cannot be billed:

- The prompt and the tokens that are read again are those that the answer was billed for, and nothing counts twice (P113, P206). A client that hangs up on purpose sends the same bytes as one behind a bad link.
- A replay that refuses its resume is a refusal, and a request with no token counts nothing (P205). Any caller can cause as much work by hanging up before its first token.

That work is bounded as any other is. `--tokens-per-minute` counts every resume's prompt and tokens, and the fair queue gives it only its tenant's turns.

## Test

`test_a_prompt_is_not_read_again_and_again_for_nothing` in `tests/gateway/test_billing.py`.

## Cost

A request that is refused, or that breaks before a new token, is still free. Limits count its work.
