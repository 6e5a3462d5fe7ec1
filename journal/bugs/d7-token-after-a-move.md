# D7: The advice for when every gateway has moved worked only with `serve`'s token

State: mended

## How it showed

Found by a tester of the operator's tools. With a token from a joined gateway, the joined gateways met, but none opened, since `serve` never met them.

## Cause

`serve` takes no token. When every address has changed, nobody knows where it is, and it knows where nobody is.

## Fix

The documents now say which machine's token to use. The code is unchanged.

## Test

None. The tester's control, with that token, passed.

## Cost

None.
