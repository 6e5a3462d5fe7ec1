# H671: A TLS caller whose hello was over 2,048 bytes was often reset

State: mended

## How it showed

An independent test of the fix for [H329](h329-overload-feeds-itself.md) found it, before any release. The front also logged a traceback.

## Cause

That fix offered a socket only the room that was left in one turn. But `start_tls` resumes reading, even when a full turn is already waiting, and an empty buffer is fatal.

## Fix

The whole buffer is offered, as before.

## Test

`test_a_large_hello_that_comes_with_its_connection_is_answered`.

## Cost

None.
