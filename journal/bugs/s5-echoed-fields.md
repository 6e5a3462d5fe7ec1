# S5: One tenant's `metadata` filled a gateway's memory

State: mended. What an open request keeps is counted against its tenant's share.

## How it showed

A tenant sent 250 long-running Responses requests with 4 MB of `metadata` each, and the gateway kept it all.

## Cause

No share counted the fields that a reply echoes.

## Fix

What a request keeps besides its tokens (fields to echo, an echoed prompt, schemas) counts against a share of 64 MiB. Only requests that keep more
than 16 KiB are refused for it.

## Test

`test_what_open_requests_will_echo_counts_against_their_tenant`.

## Cost

A tenant past that share gets a 429.

## Attempts to break it

**Broken, and mended.** In formats with tags, the parser keeps each parameter's types and listed strings, and no share counted them. With 300 `$ref`s
to one `enum`, a body of 40 KB held 100 MB. They now count, and over 8 MiB gets a 400. A schema counts once for each choice, since each copies it for a check.

**Held.** Grammars, biases and stop strings are bounded for each choice, and choices have a share.
