# S386: A front that is taken over can run an admitted job again for a day

State: mended

## How it showed

From a review of the accounts' design.

## Cause

A grant lets any core carry a stream without asking the one that admitted it, which may be lost. So it outlasts a revocation and passes limits, and no core remembers that its job has ended.

A front could also send any text as the stream's committed tokens, and so have new prompts answered, without end.

## Fix

Each core remembers where a carried stream went on from. The grant is then good there only for those tokens and more, and for 32 runs from one place. An honest front's tokens only grow, and it gives up after nine losses.

A core also refuses a grant whose key has been revoked. An honest stream of that key then ends with `invalid_api_key` and its prefix, which is billed, so P110 no longer covers it.
That undoes a part of [H310](h310-carried-streams-were-admitted-again.md) on purpose: the two fronts send the same messages, and the operator has said that the key must end.

A tenant's limits are still not checked, since a limit never cuts a stream (P114, P213). That is [a limit](../limits.md#a-front-is-trusted): each life of each core can be made to go on with one text of a job whose key is in use, within its `max_tokens`.

Two more designs were worked through, and neither was built. A core could refuse a grant once it has had that request's last report. That would stop nobody, since such a front need only withhold the report.
And grants could last minutes, and be renewed while their streams are open. But that front could renew its own, and an honest stream would lose its grant in a long outage.

## Test

`test_a_grant_carries_its_stream_only_onwards` and `test_a_grant_ends_with_its_keys_revocation`, in `tests/gateway/test_grants.py`, and
`test_a_revoked_keys_stream_ends_with_its_prefix_when_it_loses_its_core`, in `tests/agent/test_fronts.py`.

## Cost

A core keeps about 300 bytes for each of the latest 200,000 streams that were carried to it.
