# W41: A key that came out of its schema's order was renamed or lost

State: **partly mended**. In large schemas, and under a few keywords, an optional key that was passed over still cannot come later.

## How it showed

Found by a tester of the clients. Under optional `age`, `city` and `name`, SmolLM2 began with the name, and the client got `{"name": "Ann", "age_city": "Paris"}`, as a success.
With `additionalProperties: false`, the others were just lost.

## Cause

llguidance takes declared keys only in their order, and then any other. So the model could begin `"age`, and was forbidden its closing quote.

## Fix

Such an object is written out in Lark, as for [W37](w37-bounds-change-numbers.md), by a rule whose parameter has a bit for each key that is written. An optional key may come at any time after the required
ones before it, once. Required keys keep their order, so a schema that asks for reasons before its answer still gets them first. Parameters in tags are treated alike.

## Test

`test_an_optional_key_may_come_late_but_not_twice_and_no_required_one_is_passed` and the two after it, in `tests/gateway/test_round_trips.py`.

The grammars before and after this fix and W36's were also compared, on 2,300 random schemas and 39,000 documents. 4,200 valid ones were gained. Six were lost, each with an escaped key that had dodged
its property's grammar. Nine invalid ones were gained, all under a `oneOf` whose options overlap, which a tool that is not strict leaves to its check.

## Cost

Most JSON grammars are two to five times as long, and take a gateway 5 to 40 ms more to build, or 0.2 s for 50 forced tools. With Gemma 3's vocabulary, compiling and masks take about as long as before.
Each schema takes 3 to 12% more of a helper's memory.

## What is left

The old order stays beyond 200 subschemas in a schema or in all the guided tools, 64 keys in an object, or 32 KiB of rules. Larger grammars might compile too slowly, and be refused.
It also stays under the keywords that W37's way cannot pass, and in an object that has no `type`. That is expected to fail, in `tests/known_issues/test_calls.py`.
