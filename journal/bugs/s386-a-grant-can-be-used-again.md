# S386: A front that is taken over can run an admitted job again for a day

State: partly mended

## How it showed

From a review of the accounts' design.

## Cause

A grant lets any core carry a stream without asking the one that admitted it, which may be lost. So it outlasts a revocation and passes limits, and no core remembers that its job has ended.

A front could also send any text as the stream's committed tokens, and so have new prompts answered, without end.

## Fix

Each core remembers where a carried stream went on from. The grant is then good there only for those tokens and more, and for 32 runs from one place. An honest front's tokens only grow, and it gives up after nine losses.

The rest has no fix. A core that is cut off may finish a job whose tokens never reach the front. The next core must take that stream on, whatever has become of its key or limit (P114, P213),
and it sees just what a lying front would show it. So each life of each core can be made to go on with one text of that job, within its `max_tokens`. `relay remove` shuts the front out.

Two more designs were worked through, and neither was built. A core could refuse a grant once it has had that request's last report. That would pass the test below and stop nobody, since such a front need only withhold the report.
And grants could last minutes, and be renewed while their streams are open. But a core must renew one whatever has become of its key, so that front could renew its own, and an honest stream would lose its grant in a long outage.

## Test

`test_a_grant_carries_its_stream_only_onwards` and the next, in `tests/gateway/test_grants.py`. The rest is expected to fail in `tests/known_issues/test_usage.py`.

## Cost

A core keeps about 300 bytes for each of the latest 200,000 streams that were carried to it.
