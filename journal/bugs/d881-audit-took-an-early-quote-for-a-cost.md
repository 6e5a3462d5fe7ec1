# D881: The audit took a string that the model closed too soon for a costly grammar's wrong ending

State: mended, in the audit. The product was right.

## How it showed

The audit's `grammars` broke P97 with seed 8307: its `huge` schema ended with `invalid_output`. It had held at `721317df`.

## Cause

That schema wants a string of 5,000 characters. The toy closes it sooner, and since [W335](w335-finished-value-was-lengthened.md) that must end with `invalid_output` (P124). No limit on cost is reached.
It does so for 40 seeds of 40, both here and at `721317df`. The check mostly held because no such request ended within the attack's minute, behind its tenant's other grammars.

## Fix

The audit sends the same requests. It excuses an `invalid_output` only if the model, resumed there with no schema, closes its string short of `minLength` with its very next token.
It also sends three such requests alone, so that their ending is checked in every run.

## Test

`grammars`, with seed 8307.

## Cost

None.
