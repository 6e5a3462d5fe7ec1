# T304: New requests got a 200 after SIGTERM

State: mended. The check was replaced, and the behaviour is the same.

## How it showed

The audit's `gateways`, at seed 611 (P35).

## Cause

Two promises contradict each other. P35 wants a 503 for new requests at SIGTERM. P89 wants no failed request in a restart, and a load balancer goes on
sending until it has seen `/health` fail. `--shutdown-delay-s` is that time.

## Fix

The behaviour that fails no request stays. The audit now sends a request every half second after SIGTERM. `/health` must give 503 from the first look,
every request within the delay must complete with the right tokens, and every later one must get a 503.

## Test

That check, and `test_sigterm_fails_health_and_only_later_refuses_new_requests_and_finishes_the_open_ones`.
