# H3080: On conda's Python nothing was ever served

State: mended. Found by an independent review of assumptions and guards.

## How it showed

The front exited at every start, with an `AttributeError` for `socket.TCP_NOTSENT_LOWAT`. Links silently lost their bound on unsent bytes (P12).

## Cause

Python names a socket option only if the headers that it was built with did, and conda's are old.

## Fix

`transport/tcp.py` has Linux's number for it, and links and fronts both use that.

## Test

`tests/transport/test_socket_options.py`.

## Cost

None.
