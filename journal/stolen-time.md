# A virtual core that halts loses its place

**On busy hosts, most of the time that was stolen from a stage came from its cores halting between steps. `--poll` keeps them running, at the lowest priority, while the stage has streams.
A step that took 84 ms then took 20. It is off by default, since it keeps every core at 100%.**

## The problem

[On many machines](eight-machines.md), some lost 20 to 55% of their time to their hosts, and their steps took up to eight times as long. That decided every comparison.
A step has dozens of barriers, and each waits for any core that was stopped in mid-task. Which machines suffered changed from one minute to the next.

## What we tried

These are steps of 24 rows through a quarter of the 1.7B's cost, with a few milliseconds between them. Each machine has 8 cores of an AMD EPYC (Zen 4), and the arms took turns every second or so.

**Fewer threads** helped the worst machines by a third, and slowed the quiet ones by half.

| ms a step, with threads | 8 | 7 | 6 | 4 |
|---|---|---|---|---|
| nothing stolen | 16 | 18 | 18 | 24 |
| 23% stolen | 34 | 38 | 33 | 34 |
| 56% stolen | 99 | 90 | 82 | 62 |

We then looked for quiet machines by running eight busy loops on each, and nearly all seemed quiet: one lost 1% to the loops, and 49% just before, as a stage. So it is waking that waits for the host.

**A loop of the lowest priority on each core,** on all 21 machines:

| machines | ms a step, without | with | stolen, without | with |
|---|---|---|---|---|
| 13 quiet ones | 16 to 26 | 14 to 21 | 0 to 9% | 0 to 1% |
| six | 30, 31, 33, 51, 77, 84 | 21, 18, 19, 24, 25, 20 | 15 to 45% | 2 to 10% |
| two that it did not cure | 62, 141 | 46, 89 | 43, 53% | 23, 42% |

Under 300 chats, the worst of eight machines had lost 41 and 42% in two runs without it. With `--poll` most lost 1 or 2%, and the worst 2 to 28%. No whole ring was compared in alternation.

## A trap

Linux shares time between sessions first, and the lowest priority counts only within one. Loops that were started from another shell took half of every core, and rings fell from 2.5 tokens a second to 0.9.
So the worker starts them itself. They may still slow a program of another session on that machine.

## Not done

It does not turn itself on. A container's quota or an instance's credits would pay for it, and the worker cannot see the second. A longer spin of the kernels' own threads would take cores from the event loop.
