# W381: A resume with no id can be taken for an abandoned twin's

State: mended

## How it showed

From a review of the accounts' design. One request is abandoned at 30 tokens. Its twin is finished unread, at 100, and resumed. They were billed 200 tokens, for 130.

An independent test of the core then had four wrong bills, each of one request with several choices, some of whose resumes had no id: 540 tokens for 600, 833 and 812 for 900, and 210 for 180.

## Cause

The two have the same marks, and a resume takes a broken attempt before a finished one.

The first three of those four had identical choices. Resumes with an id were matched first, among themselves. One that went on from a resume with no id could not see that, and took another choice's finished attempt.
In the fourth, one choice was sent 90 tokens again and forgiven its own 60, though its answer's other choices had some allowance left.

## Fix

[Each request is billed by itself](../bills.md), so no resume is matched with anything.

### What 0.6 tried

A reply's `id` is its answer's serial. A resume may name it, and its reply then has the same. An error's `committed` has it, and Relay's client sends it. Such a resume takes over only an attempt of that answer, and its marks must still agree.

Once it is known which answer each attempt is of, an answer with several choices is matched afresh, with all its attempts in view. Its resumed choices share their allowance.

A line also has a tag of its choice's seed, and of its request's. A greedy choice's tokens do not depend on its seed, but a resume that carries a known seed can only be of a choice that has it.
A request's own seed stands for any of its choices, since a client may send that for all of them. Matching all attempts with one seed first was tried, and made 24 of 25 histories with such clients wrong.

A resume carries no index. So these cannot be decided:

| the resume has | and there are |
|---|---|
| No id, and no seed or one that both were given | Two identical requests |
| No seed, or its request's | Two greedy choices of one prompt |
| Anything | Two equal prompts in one list |
| No id | Two identical requests, of which one has finished and has only its stub, which has no seed |

If one of the two was abandoned and the other finished unread, the lines are just those of a client that resumed the first and read the second, which owes 200.
And if identical requests each have several identical choices, and only some resumes have an id, one with an id may be taken for that of a finished choice whose end was missed. That bills too little, in 7 of 25 such random histories, where it was 13.
Either way the requests and prompts are right, and no token is billed that was not sent.

## Test

`test_a_resume_is_billed_the_same_whatever_twins_its_answer_has` in `tests/gateway/test_billing.py`.

## Cost

A client that resumes pays for its prompt again, and for the earlier tokens as input. Most of that is cached.
