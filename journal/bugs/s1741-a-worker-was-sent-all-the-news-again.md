# S1741: A worker was sent all the plans as often as it asked

State: mended

## How it showed

By reading. A worker that had dialled a coordinator repeated its request four times a second until the answer came, so a slow coordinator or link got more work.
One that asked and never read could make the coordinator hold 128 MB on each of eight links.

## Cause

Every record that wanted all the news was answered.

## Fix

On a link that a worker has dialled, only the first is. On the one link that the coordinator dials, an honest worker asks again only when its record changes, and the 128 MB is still the bound.

## Test

`test_a_worker_that_keeps_asking_for_all_the_news_is_sent_it_once`, in `tests/simulator/test_worker_records.py`.

## Cost

None.
