# H101: Workers that shared a container could fill it with idle pages

State: mended

## How it showed

By reading. No worker was seen to be killed.

## Cause

Idle pages grew while 15% of the machine's memory was available. In a container that is the host's figure, and each worker counts on most of the container's limit.

## Fix

They also stop growing once the processes of any enclosing control group use 85% of its limit.

## Test

`test_idle_pages_stop_growing_in_a_container_that_is_nearly_full`.

## Cost

None. Memory that idle pages have taken is still not given back to a program that starts later.
