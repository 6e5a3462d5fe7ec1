# One caller must not stop the others

**The problem.** An outside review froze the gateway for 41 s with one legal request of 4 KB, and found five more ways
for one caller to hurt the rest. A gateway is one Python process, and every stream shares its event loop.

**The choice.** We now keep to three rules:

1. **The event loop never parses a request's body.** Helper processes do, under limits of time and memory that the
   kernel enforces.
2. **Every byte that the gateway holds is counted to a tenant,** which is an API key's owner, and each tenant has a
   share.
3. **All work that stays on the loop is linear in its input,** and is cut into turns of a millisecond.

`python -m tools attack` checks the result by timing a *bystander*: an honest tenant beside the attacker. Under each of 22
attacks, it never waited more than 0.64 s between tokens.

## How these got past two audits

Two earlier audits had asked whether each answer was right while nodes failed. Their clients were honest, and every one
of these faults leaves every answer right. Nobody timed a bystander. Each class also had a guard that looked sufficient:

| class | what we believed | what was true | what guards it now |
|---|---|---|---|
| Work for each token | Each field has a bound: 16 stop strings, 256 characters, 64 choices. | Bounds multiply. The search began again at every token: 16 × 255 comparisons, for each of 64 choices. | The search for each string resumes where it stopped . A test counts comparisons. |
| Work at the end | The reply is "just JSON". | 64 × 1,500 × 21 objects were built in one go. | Pieces are encoded as they come, and the body is only joined. |
| Before the first route | Uvicorn limits headers. | It does with `h11`. We had chosen `httptools`, for speed, which has no limit. | Our own limits in `front/http/connections.py`, tested on raw sockets. |
| Hanging up | The next ASGI message after a body is the disconnect. We had a test. | Not if a second request is pipelined: uvicorn then stops reading. Our test client was polite. | A connection has one request at a time. |
| Reading bodies | Bodies are limited to 64 MiB and two threads. | A limit that all share is the very thing that an attacker fills. | A share for each tenant (`gateway/fairness.py`). |
| Browsers | Loopback means trusted. | A browser is on loopback too. | A check of `Origin` and `Host`, in `front/http/browsers.py`. |

Our fuzzer could not have found them either. It set `max_tokens` to 2, so that it would finish.

## Threads, or processes

Long bodies were already prepared on two threads. We had meant only to give each tenant a queue for them, and did not,
for three reasons. A thread shares the GIL, which a parser in Rust holds for a whole body. A thread cannot be stopped,
and schemas and templates were about to let a stranger choose how long it runs. And the memory that tokenizing takes
(280 MB for 1 MiB of `a b `) would stay with the gateway.

So one idle process is forked at start-up, and forks helpers on demand. A helper has a timer of *processor* time, so a
busy machine does not turn good requests into refusals, and a limit on its address space. One that has grown is retired.
Every body goes this way, however short: a 30-byte schema can be the costly one, and one path is easier to trust than
two. The price is that a request must become plain data (`ParsedRequest`), which is what [the other
dialects](one-request-path.md) needed anyway.

## More faults of the same kinds

Looking for more of each class turned these up. Most are now attacks in the benchmark.

- **A reader that never reads.** Its log-probabilities waited as Python objects, 2 KB a token, with no limit. Now tokens
  become bytes at once and wait in a send buffer, which is counted. So do the answers of `/tokenize`.
- **A chunked body of one-byte chunks** is a call into Python for every six bytes. Trailers are headers without end.
- **A refused request kept its unread body** for as long as its connection lived.
- **`resume` and `prediction`** each walked a whole context on the loop.
- **A thousand `GET /metrics`** cost little each, but all began in one pass of the loop.
- **A job for each choice** went to the first stage at once. A tenant may now have only about 8,000 tokens of jobs that
  the first stage has not yet answered.

Our first fix for long work was wrong. Each task paused after a millisecond, which is the usual advice. But a hundred
resumes then took a millisecond *each* in every pass, and the bystander's first token took 1.6 s. The pauses now queue
by tenant, so a pass has one such turn for each tenant. And the first run of `long-prompts` peaked at 544 MB, all to
refuse a prompt: a long text is now counted in parts, and refused before it is tokenized whole.

`tiny-requests`, a thousand clients that each ask for one token, failed twice more, for reasons outside our code. The
event loop accepts one connection in a pass, so the flood waited in the kernel's queue, which knows no tenants, and the
bystander's first token took 3 s. The listening socket is now registered with the loop 32 times, so that a pass accepts
up to 32. What remained were pauses of 0.1 to 0.3 s, which we took for the burst itself. They were Python's garbage
collector: cancelling a `TaskGroup` leaves a cycle, so *every* request had been garbage that only a full collection
freed, reply and all. With the cycles broken, full collections can be rare.

## Results

`python -m tools attack --seconds 10 --parallel 2`, on four cities, at `76b8b3c`: one run, on 32 cores at a load of about 10,
nearly all its own.

![The bystander's speed and waits, and the gateway's memory, under each attack](plots/attacks.png)

[`attacks.csv`](plots/attacks.csv) has these numbers, with the event loop's lag (100 ms at p99, at worst) and the
statuses that the attacker got. Where those are blank, its requests were still running.

The bystander was exact and never refused, here and in every run since preemption arrived. On an overloaded machine (a
load of 45 to 100) three attacks have broken the limit of 1 s: `whole-logprobs` with a gap of 1.19 s, `costly-grammars`
with 1.18 and `fresh-prompts` with 1.75. The last is not the gateway's doing: with many prompts waiting the ring takes
large steps, and a trip grows from 0.2 s to 0.7.

**The bystander is protected from stalls, but it is slowed.** Beside an attack that keeps the ring busy it falls to
about the speed of speculation off. [The draft budget](draft-budget.md) favours slow streams, but has no share for each
tenant. So an attacker whose output is perfectly predictable, such as all a's, still takes most of it.

## What is left

- Without keys a tenant is whatever `user` says, so an attacker can be many tenants. Shares shrink as holders multiply,
  which bounds memory only loosely. Use keys for callers who may mean harm.
- A flood of new connections costs the loop before any key is read. That is for a proxy or a firewall. This and the next have since been [tried](admitted-trials.md).
- A request with log-probabilities is cut into turns, but 64 choices of it still make a long pass of the loop.
- Shares are for each gateway, not for the cluster.
