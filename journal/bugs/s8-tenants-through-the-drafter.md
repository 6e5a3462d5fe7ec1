# S8: One tenant could learn another's rare tokens, and find its vectors in stored pages

State: mended. A rare token is listed only for the tenant that brought it, and a page's drafter words are cleared when it is reused.

## How it showed

With a `logit_bias` that forced a rare token, a first draft was accepted only if some tenant had lately sent that token.
And a tenant's page files, once decrypted, held vectors that were computed from another's answers.

## Cause

The drafter's shortlist of recent tokens was one for everybody. The distilled drafter writes only some of a slot's words as it notes a
row, and the whole slot is exported.

## Fix

Each recent place in the shortlist belongs to one tenant, and is masked for all others. Whether a token is new is judged for each tenant
alone, so the shared turnover tells how many rare tokens others have sent, as load does, but not which. The KV cache clears the
drafter's part of a page as it hands it out again, whichever drafter is in use.

## Test

`tests/speculation/test_tenants_apart.py`.

## Cost

Tenants that use the same rare tokens each take places for them, of 4,096 in all. With many such tenants fewer drafts are accepted. That was not measured.

## Attempts to break it

Every way into the shortlist was traced to its tenant, as was prompt lookup's history. Nothing was found.
