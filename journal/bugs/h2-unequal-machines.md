# H2: With unequal machines a ring never formed, or never healed

State: mended. The planner finds a ring whenever some choice of its machines, in some order and with some split, can hold the model.

## How it showed

One small machine whose city sorted early kept a ring from forming beside any number of large ones. A ring stayed down after a restart because
one machine had 0.02% less memory. Two machines of four layers could not stand in for one of six.

## Cause

Forming tried one choice of machines in one order. A repair gave each lost stage its favourite spare, whatever that left for the next. Layers were
never split again.

## Fix

- Forming starts from the same choice. If that does not fit, it searches the orders, since the ends of a ring carry more, and then changes the
  smallest machine for the largest that is left. The gateway's "does not fit" asks the same search.
- Repairs and twins take a spare only if the other stages can still be filled. Whoever can hold a stage can hold a smaller one, so counting suffices.
- A ring that has been beyond repair for 10 s is split again among its survivors, the spares and other broken rings. One whose twin serves waits instead.
- A machine that kept restarting could also put off the first ring for ever, by always being new. That wait now ends after 30 s.

## Test

`tests/control/test_unequal_machines.py`. Its first test draws models and histories of machines, and holds the planner to a search of every
choice, order and split.

## Cost

Splitting again makes stages fetch other layers, which for a large model takes longer than a lost machine's reboot would have. The new split then
stays. The search for an order is bounded, so above eight unlike machines it may miss a very tight fit. That is [H546](h546-tight-fit-is-missed.md).

## Attempts to break it

Machines were killed, drained and brought back with other memories in the simulator, with weights that take memory, slow loads, twins, up to three gateways and streams in flight.
A ring formed whenever one could, plans came to rest, and every token was exact.

One thing broke, and is mended. A ring that was split again without a named city forgot that city, which then never got a stage back. It now takes its homes from the names.
