# H822: The client's error showed a key that ended with a line break

State: mended

## How it showed

An independent test of the clients found it. Given a key as it was read from a file, `relay.client` tried until its patience ended, and then raised an error with the key in it.

## Cause

No header can carry a line break. The HTTP library's error quotes the header, and the client took it for a fault of the network.

## Fix

The client treats a key as the commands do. It strips blanks and a byte order mark, and refuses at once any other key that no header can carry, without showing it.

## Test

The two tests of keys in `tests/gateway/test_retrying.py`.

## Cost

None.
