# H514: One gateway's damaged `identity.json` kept all from serving after they had restarted

State: mended

## How it showed

An independent test of the fix of H375 emptied that file on a joined gateway, and restarted every gateway.

## Cause

It waited to be admitted, and the others admit nobody until they have synced with it.

## Fix

A gateway whose roster names its key makes its identity again by itself, as the first one does.

## Test

`tests/agent/test_without_the_others.py`.

## Cost

None.
