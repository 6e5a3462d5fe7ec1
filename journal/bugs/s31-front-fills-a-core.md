# S31: A front could fill a core's memory with questions

State: mended

## How it showed

By reading the core. With no key at all, a front could leave 128 MiB of an unfinished body for `/health` on each of its eight links.
With any tenant's key, finished bodies waited for the agent without limit, and so did a second "key" of up to 32 MiB beside each queued job.

## Cause

Only `/admin` needs a large body, but every path could have one, and keys and paths had no length.

## Fix

Outside `/admin`, a question's body and path may each have 64 bytes. Keys have a length, and a core keeps none once it has checked them.

## Test

`test_a_front_that_skips_its_own_checks_gains_nothing`, in `tests/agent/test_fronts.py`.

## Cost

None. A front that never reads can still make a core hold 256 MiB of replies on each link, until the link is dropped.
