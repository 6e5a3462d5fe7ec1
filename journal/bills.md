# Bills that are only added up

**Each request is billed by itself, for the `usage` that its client was told. Nothing is matched and no day is closed, so no guess and no clock can change a total.**

## No day is closed

## Old accounts
