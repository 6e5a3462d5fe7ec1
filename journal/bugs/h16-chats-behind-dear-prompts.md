# H16: Prompts of just under 2,048 tokens kept chats waiting

State: mended. A prompt that takes a slow ring seconds to read waits in a queue of its own.

## How it showed

It was seen once, as a wait of 90 s. In virtual time, at 240 rows a second, a chat waited 110 s behind twelve prompts of 2,040 tokens. That needs
them to be of one tenant, as all callers without a name are. Another tenant's chat passed them.

## Cause

Only prompts of over 2,048 tokens had a queue and a window of their own. One just under that takes such a ring 8 s, which is several windows, and a tenant's
requests start in order.

## Fix

A prompt of over 256 tokens is *dear* if it alone would fill the ring's window (`queue_for` in `placement/admission.py`). Those have a third queue and window, so
they do not wait behind far longer ones either. On the ring, chats already overtook them. No prompt of the toy's is dear.

## Test

`test_no_chat_waits_behind_prompts_of_just_under_2048_tokens`, in `tests/simulator/test_queue_bound.py`.

## Cost

None.
