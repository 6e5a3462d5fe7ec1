# W41: A key that came out of its schema's order was renamed or lost

State: mended. A declared key may come anywhere. Only `strict` holds the required ones to their order.

## How it showed

Found by a tester of the clients. Under optional `age`, `city` and `name`, SmolLM2 began with the name, and the client got `{"name": "Ann", "age_city": "Paris"}`, as a success.
With `additionalProperties: false`, the others were just lost.

## Cause

llguidance takes declared keys only in their order, and then any other. So the model could begin `"age`, and was forbidden its closing quote.

## Fix

An open object, which takes undeclared keys, is written out in Lark, as for [W37](w37-bounds-change-numbers.md), by a rule whose parameter has a bit for each key that is written. An optional key may come late, once, just where an undeclared one may:
after all the required ones. So no model is driven to it. Until then keys keep their order, so a schema that asks for reasons before its answer still gets them first. Parameters in tags are treated alike.

## Test

`test_an_optional_key_may_come_late_once_and_only_where_any_other_key_may` and the two after it, in `tests/gateway/test_round_trips.py`.

The grammars before and after the first attempt, below, and W36's fix were also compared, on 2,300 random schemas and 39,000 documents. 4,200 valid ones were gained. Six were lost, each with an escaped key that had dodged
its property's grammar. Nine invalid ones were gained, all under a `oneOf` whose options overlap, which a tool that is not strict leaves to its check.

## Cost

Most JSON grammars are two to five times as long, and take a gateway 5 to 40 ms more to build, or 0.2 s for 50 forced tools. With Gemma 3's vocabulary, compiling and masks take about as long as before.
Each schema takes 3 to 12% more of a helper's memory.

## A failed attempt

At first an optional key could come late in any object, and before a required one. A tester of the fix found that worse than the bug. A model takes a comma because it means a key of its own, such as `phone`.
Where that is forbidden, it was driven to a key that it had passed over, and invented a value. SmolLM2's `{"path": "/tmp/a.txt"}` gained `"force": true, "recursive": true`, as a success.
Of 18 plain requests, 8 gained keys or never ended. An open object had the same trap while a required key was due: Gemma 3 went from `page` back to `limit`, and wrote zeros until `length`. Both were undone.

What stays was compared with the old order on 20 prompts, with SmolLM2 and Gemma 3, as answers and as forced calls, closed, open and nested. Where the replies part, the old one has a renamed key,
such as `author_name`, and the new one has the declared key.

## What that left

In a closed object, a key that was passed over is lost. A grammar cannot tell at the comma whether the model means that key, and a lost value does less harm than an invented one.

In an open one, the old order stays until the required keys are written. It stays beyond 200 subschemas in a schema or in all the guided tools, 64 keys in an object, or 32 KiB of rules. Larger grammars might compile too slowly, and be refused.
It also stays under the keywords that W37's way cannot pass, and in an object that has no `type`.

## The last fix

The patches above are gone, with the compiler that they were part of. JSON is now read by a recognizer of our own, in which the model's own draw stands while its text can still become valid
([the recognizer](../recognizer.md)). A key that was passed over is on trial until it is finished. If the model meant another, the comma is taken back, and the object closes.
The tests are `test_a_key_may_come_late_in_any_schema`, in `tests/grammar/test_schemas.py`, and `test_no_model_is_driven_to_a_key_that_it_passed_over`, in `tests/gateway/test_round_trips.py`.
