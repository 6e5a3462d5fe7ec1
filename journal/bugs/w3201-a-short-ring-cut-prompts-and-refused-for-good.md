# W3201: While a machine was away, prompts were cut shorter, and good requests got a final 400

State: mended. Found by an independent test of the clients.

## How it showed

One of two machines was killed, with no spare, and the ring shrank from 16,384 tokens to 9,680.

- Under `truncate_prompt_tokens: -1`, a prompt of 12,000 was cut to 9,679, with a 200. So a fault changed the answer.
- Four choices of 3,000 tokens got a 400, `too_large`, which no SDK retries.
- If a third machine had once been removed, a plain prompt of 12,000 got `context_length_exceeded`. Agents drop history on that code.

## Cause

Only one check asked what the whole ring could hold. And a ring gave up hope of all its former machines once any of them had been removed.

## Fix

Every final refusal and every cut is measured against the whole ring, and one last check gives the 503. A ring hopes to grow for as long as any former machine is only away.

## Cost

A request under `-1` that was served with a shorter prompt now waits for the machine, or for `relay remove`. After a removal, a prompt that only the first, larger ring could hold
gets a 503 during a later outage, and its 400 afterwards. A machine that joined a ring which was already short is not waited for in this way.

A second test showed the same cut and the same 400s once a whole ring has been down for 25 s while a smaller one serves. That is what 0.7 promises (P337):
such a ring no longer counts towards `max_model_len`. It was left so.

## Test

`test_a_short_ring_neither_cuts_a_prompt_nor_refuses_choices_for_good` and `test_it_still_waits_for_a_lost_machine_after_another_has_been_removed`.
