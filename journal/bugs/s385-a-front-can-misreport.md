# S385: A front that is taken over can misreport usage

State: a limit. See [the limits](../limits.md#a-front-is-trusted).

## How it showed

From a review of the accounts' design.

## Cause

Only a front knows what its clients were sent, so a core believes its counts, for the tenants whose keys it sees.

## Fix

None is possible while usage is what clients were told (P113), since only the front sees that. For each check that was tried on paper, an honest front sends the very messages that a liar would:

| check | the honest front that it would bill wrongly |
|---|---|
| At least what the core generated | One that is killed with a whole reply unsent, or drops a slow reader's backlog. Its client had nothing, or little. |
| At most what this core generated | One that carried the stream from a core that is lost, with its count. |
| At most what any core has sealed | One that answers a `resume` with all of its tokens, or an `echo` with `max_tokens` 0. No ring runs, and the client is told of them all. |

Nor would a cap protect a tenant: the front has its key, and can spend real tokens with it. A record's `generated_tokens` is the cores' own count, and shows a front that lies as a habit.

## Test

None: it is what [the manual](../../docs/deploy.md#who-is-trusted) says of a front.

## Cost

None.
