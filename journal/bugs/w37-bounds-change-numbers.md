# W37: A bound in a schema changed a valid number

State: mended. A valid number may have any spelling. One that is out of bounds is never bent into them by an exponent.

## How it showed

Found by a tester of the clients. Under `minimum: 0`, 5e-05 arrived as 5.0. Under `maximum: 0.25`, 0.2 arrived as 0.25. Under `0.5 <= x < 1`, 0.9 arrived as
0.999999998, which [W18](w18-document-breaks-schema.md)'s fix had caused. Random ranges then showed that `-0.50` was forbidden too, as was `0.0` in an `enum`.

## Cause

llguidance's regex for a range has no exponent, and lacks some decimals. The check passed, since the other number was valid too.

## Fix

Relay writes an exact regex for the range, with exponents, and allows it beside llguidance's. No schema can carry a regex for a number, so the objects, arrays,
unions and references on the way to it are written out in Lark. All else is left to llguidance.

Leaving bounds to the check alone was rejected: a model that wrote 85 for a share would get an error, where a schema promises a valid answer.

That way cannot pass `multipleOf`, `patternProperties`, a count of properties, or a union or `$ref` with other keywords beside it. Nor is it taken if
the rules would pass 32 KiB, which is about 35 different ranges, or those of all the tools 64 KiB. There, only the numbers that begin a bound, such as 0.2 under 0.25, are added, as an `enum`.

## Test

`tests/gateway/test_round_trips.py` holds random ranges and nested schemas to a validator, both ways.

## Cost

Such a grammar is about 1 KiB longer for each range, and is compiled twice more in the gateway: about 4 ms for each tool that has one.

## Attempts to break it

A tester of the fix found it worse than the bug. Under a range of 0 to 1, SmolLM2 began "45" or "5", could not end, and gave 4.5111111111111111E-10 or 5e-228, in 9 of 19 ordinary prompts.
Under `minimum: 0`, -42.50 became -0.00. Now an exponent may follow only digits that are within the bounds themselves, and a minus needs a range with numbers below zero.
So under `maximum: 1`, 5e-05 is forbidden at its first digit again. A grammar cannot tell that 5 from one that has no exponent coming.

**Mended since.** The way now passes `prefixItems`. And under `x < 1`, llguidance allowed 18 nines, which a double rounds to 1, so the request ended with `invalid_output`.
Such a range now has only Relay's regex, which ends at the nearest double within it. That is within [W41](w41-late-key-renamed.md)'s limits, and for any bound but zero.

A tester of the clients saw `12e3` arrive as 123 under `minimum: 0`, and `2.50` as 2.55 under an `enum` of both. Now any digits may have an exponent if the range holds every positive number,
and a listed decimal that begins another may have trailing zeros.

**Tried, and not kept.** The same tester saw `12.0` arrive as 120 under `integer`. With a point and zeros allowed, SmolLM2's right `12` and `31` became `12.00` and `31.0`, in two of six prompts, and a client that
decodes into an integer type refuses those. So an integer, a whole `multipleOf` and a list of integers still have only plain digits.

## The last fix

The patches above are gone, with the compiler that they were part of. JSON is now read by a recognizer of our own, in which the model's own draw stands while its text can still become valid
([the recognizer](../recognizer.md)). A number is judged when it ends. Digits that only an exponent could save are on trial until then, so 5e-05 stands under `maximum: 1`,
and 45 is taken back. The cost is that `12.0` reaches a client under `integer` if the model writes it, as JSON Schema allows.
The tests are `test_a_number_may_have_an_exponent_that_alone_brings_it_within_its_bounds` and its neighbours, in `tests/gateway/test_round_trips.py`.
