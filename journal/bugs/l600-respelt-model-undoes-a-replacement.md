# L600: `relay serve DIR/` for `DIR` put a replaced model back

State: mended

## How it showed

An independent test of the operator's tools found it. A shell's completion was enough.

## Cause

Flags were noted as they were typed, so another spelling was a new value.

## Fix

A path that leads where a known one does is noted with that one's stamp, for MODEL and for every flag that names a file. Its full form is noted too, so the working folder may change.

## Test

`tests/agent/test_served.py`: “another spelling of the same place”.

## Cost

None.
