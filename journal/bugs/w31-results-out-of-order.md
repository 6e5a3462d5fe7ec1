# W31: Results of parallel calls that came back in another order were given to the wrong calls

State: mended

## How it showed

Found by a tester of the clients. The weather of Oslo and of Cairo, sent back in the other order with the right ids, made the very prompt of the opposite weather.

## Cause

Clients match results to calls by id. Most templates, and Relay's own wording, show no ids.

## Fix

A run of results is put in the order of its calls, if the calls' ids differ and every result names one.

## Test

`test_results_that_come_back_in_another_order_stay_with_their_calls`, in `tests/gateway/test_conversations.py`.

## Cost

Such a prompt differs from the one that `transformers` makes, which has the same flaw.

## Attempts to break it

**Broken, and mended.** A tester of the clients found that Kimi K2's first template numbers calls within each turn, and Relay numbered their results through the conversation. So from the second round on, a result named another call.
Now results are numbered as that template numbers calls. And if a turn's calls share an id, their results take them in order, where all used to name the last.
The test is `test_each_result_is_labelled_with_its_own_calls_id_in_every_round`, in `tests/gateway/test_families.py`.
