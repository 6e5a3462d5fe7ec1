# F2: A JSON schema on one machine halved speculation's speed

State: mended. One machine computes each mask once, and drafts get only the time for masks that their tenant can spare.

## How it showed

Gemma 3 on one stage, with a `pattern` in its schema, ran at 0.53 of off, before grammars moved to helper processes and after.

## Cause

The draft tree and the verifier each followed the grammar, out of one tenant's share of time. The masks of wrong drafts
came out of that share too, on a ring of any size, so committed tokens waited for them.

## Fix

On one stage the verifier uses the draft tree's own `Constraint`. On any ring, `speculation/tree/grammar_guide.py` works
only while its tenant has under a third of the debt that it is allowed, and sends no draft whose mask it has not
computed. The last stage needs no more masks than the first has had time for.

## Test

`tests/simulator/test_grammar_floor.py` charges for masks in virtual time, on one stage and on four.

## Cost

A tenant whose masks take all its share gets no drafts, not even of forced tokens.
