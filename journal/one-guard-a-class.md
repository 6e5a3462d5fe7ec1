# One guard for each class of fault

**The conclusion.** A second review from outside found fifteen faults that two audits had passed. Each was a relative of
something already mended. So this time each class has one guard, at a place that every member of the class must pass, and a
test that generates members instead of listing them.

**Why two audits missed them.** They checked our code, with the inputs that we had thought of. These faults were in what
we had trusted without asking: that llguidance's state depends only on its tokens and that its limits cover all its work,
that a template which raises no error has used what it was given, and that a model's file is honest. Our grammars were
schemas that we drew ourselves, and our templates were three that we wrote. And recovery was tested only against
failures that had nothing to do with the requests being recovered.

## A token is a function of the request and its tokens

A Lark rule's `max_tokens` is counted differently when no mask is computed between two tokens, as in a replay. 5 streams
of 12 differed after a kill.

**The guard** is a list of the rule options that are allowed (`backend/grammar.py`). Any other, a token by number, and
llguidance's own options get a 400. `tests/simulator/test_replay.py` resumes a stream at every position, under 18
grammars and every field of `Sampling`, and fails if a field is added without a case. We could have computed every mask
in a replay and kept `max_tokens`. But the lookahead below counts bytes, so it could not follow a rule that counts tokens.

## A request's work on a stage is bounded, and what slips through is isolated

Before a mask, llguidance spells out all the text that the grammar forces, in one call with no limit on its length. 120
bytes of grammar forced 180 MB.

| option | why not |
|---|---|
| Find the longest forced run from the grammar's text | It needs our own readers of Lark, regexes and JSON Schema, and with recursion the run grows with the output. |
| Turn forcing off | Masks would allow other spellings of forced text, so tokens would change. Forced drafts would go too. |
| Grammars in a process that can be killed | A round trip for each draft row, and every kill loses other streams' states. Not built. |
| **A second parser that goes first, a byte at a time** | Chosen. It takes 3 µs a forced byte, and gives up at 8 KiB or 0.1 s. |

It is not free. Over 6,602 random tokens of 150 schemas in SmolLM2's vocabulary, following one token took 58, 61 and
66 µs before, and 84, 92 and 127 after (one core of a busy machine). Every mask was the same. Forty seconds of five kinds of hostile
grammar then grew a worker from 300 MB to 500, with compiled grammars. Keeping 16 of those, not 64, left it at 390 to 420.

A reviewer then broke both guards. Python takes U+001C for a space and llguidance does not, so `<\x1c">` hid the rest of
a grammar from the check of its features, and one request stalled another tenant for 57 s. The check now fails closed:
whatever it cannot read is refused. And open streams kept 5.9 MB each, all within the limits: 300 took a worker from 690 MB
to 1,146. Limiting a tenant's distinct grammars would refuse honest callers. But a grammar's state is a function of the
text, so it is only a cache, and the costliest are now forgotten: the same attack takes a worker from 660 MB to 750, with
its KV cache. The measure is processor time, since llguidance does not tell its memory. Quick work is not counted, so
what it builds is bounded only by the size of a lexer.

A first stage used to answer a job that failed its checks by dropping the gateway's link, and with it every tenant's
streams. It now refuses that job.

For causes that we have not met, the gateway finds the request by experiment (`gateway/isolation.py`;
[what users see](safety.md#requests-that-kill-a-stage)). Counting failures is not enough: a prompt that takes a
minute meets all four failures of a rolling restart. So a suspect is guilty only if the ring works without it, and fails
again with it. Three guesses were wrong, and the simulator or a second reading showed each:

- **"Any token clears a request."** Drafts reach the fatal position early, so the harmful request gained a few tokens
  between deaths (3, 5, 8, then 9), and was cleared three times. Now it takes eight.
- **"Every generation that ends is a failure."** Replacing a deaf stage takes several generations that never work. All
  streams became suspects, and three tests of gaps failed. Only a generation that had worked counts.
- **"Other suspects can be tried while one is kept away."** Then two harmful requests clear each other for ever.

In the simulator a harmful request killed at most five workers, or eight with a twin ring, before it is ended. A request
that makes good progress between the failures that it causes, as through a leak, is not found.

## A request is admitted by what it holds

The simulator gave every machine a terabyte, so no seed could reach a smaller spare. It now draws each machine's memory.
The gateway cuts `max_tokens` to the ring for each placement, and no longer once for the request. A stream that fills its
ring goes on in a larger one, or else ends with `length`. A repair prefers a spare that keeps the cache's size, and an idle
ring grows back. The suspicion about records was right: ten rings' shares came to more than a gateway has. Now no tenant
may hold more than are still free.

## Nothing is left out of a prompt in silence

We reworded a conversation only if its template raised an error, but many templates just leave things out.

**The guard** is to ask the template (`front/prompt/conversation.py`). Each wording is first rendered with a mark on every
message, call and tool, and the first that keeps all the marks is used. Looking for the messages' own text would not do:
templates trim and escape it, and two messages may be the same.

    python -m experiments.chat_templates llama.cpp/models/templates

| of llama.cpp's 82 templates, over 37 conversations | lose something in silence | refuse something |
|---|---|---|
| before | 18 | 9 |
| now | 0 | 7 |

The review had counted 13. We also found text beside a tool call dropped, under Llama 3 and Hermes. The seven that still
refuse did so before: five are for speech or translation, one wants a variable of its own, and one wants each reply's
reasoning.

## A model's files are checked against bounded types

Every number in `Config` has a type with bounds, checked whenever one is made, whichever reader made it.
`tests/model/test_hostile_files.py` puts odd values in each field of `config.json`, and damages GGUF headers, and runs
whatever is accepted. A chat template is only parsed as it is loaded. Jinja evaluates constants as it compiles, even with
its optimizer off, so compiling waits for a helper process, which has limits.

## On the nodes: why these were missed

Every test gave a node a fresh folder, a disk with room, and peers that spoke our protocol in small frames. The fuzzers
asked whether a lie could crash a node, never what it cost. And most tests ran under `relay up`, which had no agent, no
registrar and no guard, so the code that deleted files was hardly run. [It has them now](up-runs-the-agents.md).

## Relay deletes only what it made

**The guard** is `disk.adopt`: a folder with anyone else's file in it is refused, and ours is marked. That alone is not
enough, since the last version's folders count as ours, and one of those may be somebody's home. So deletions also go by
names that only Relay gives (`disk.remove_digests`). Reading every deletion found three more: a folder that the user had
made, after a refused join; any old file in the weight cache; and the contents of any file called `lock`.

## No disk ends a node

A node writes to a pipe that never blocks, and the agent keeps the log, opening it for each write (`agent/host/child.py`).
Catching errors in the node's logger would have been less code, but a stalled disk would still stall a stage, and the
agent would still need the file to follow its child. The agent's own chores all run under one retry (`Agent._persist`). A
removal holds in memory even when it cannot be saved. Every cached file now ends in a checksum. Certificates are valid
from 1970, which is simpler than renewing those that a fast clock made.

## What a peer can cost is bounded by its role

There are three places to pass: the door of every port (`transport/door.py`), the kind of a frame, which is read from its
first bytes before anything is decoded (`wire.kind_of`), and the guard before etcd. [The bounds](safety.md#bounds-on-peers)
are in the documents. Under the test's attack a stage's peak memory grew by 1,100 MB before, and by under 50 MB now.

- A limit on each frame's stated length would be simpler, but a greeting and a large batch can share a block, and the
  greeting is what earns the larger limit. So we count what is held after frames have been delivered.
- Refusing new connections at the limit would let 1,024 idle sockets shut out the next stage. The oldest goes instead.
- Our first door overshot its bound by half: it cancelled the same oldest handshake again and again.
- **Not bounded:** how fast an admitted worker sends small frames.

Both suspicions were right. A spare beside the gateway that said it was in Perth made Perth's stage look late, and took
its place. Holding each worker only to its own history mended that, and broke the test of a whole city that is slow. So a
neighbour may excuse a worker, but never accuse it. And one odd worker that reached an empty etcd first kept every
gateway out, so now only gateways have a say. An odd *gateway* that is first still does.

## A silent worker is ended from outside

The worker's event loop promises its next pulse within 10 s, or 30 minutes while it loads, and the agent holds it to
that. Kernels release the interpreter's lock, so a long step is never silence. The worker's own watchdog stays: it
catches the opposite case, a computing thread that hangs while the loop goes on, and the simulator can run it.

## Nothing of etcd faces the network

| option | why not |
|---|---|
| End TLS in the agent, for connections that come in | etcd's old TLS client would still dial other cities. |
| A loopback port for each peer | Every member must know a peer by the same URL, and ports differ between machines. |
| **etcd dials through the agent, as an HTTPS proxy** | Chosen. Go never proxies loopback, so peers have made-up addresses in IPv6's discard prefix, and tests on one host take the same path. |

## What the guards cost, and what they held

With all of them, and the new admission, `steady` gave 15.04, 15.05 and 15.11 tokens a second (`9a03b0b`), alternately with 15.06,
15.17 and 15.03 before (`0eb620f`), on 32 quiet cores. At `841742e`, on machines of 8 cores, the other tenant was exact beside all 22
attacks of `python -m tools attack`. Its worst gap was 0.93 s, but for `whole-logprobs`, which gave **2.36 s**. Eight more runs of
that one gave 0.45 to 0.69 s, and we did not find the cause.
