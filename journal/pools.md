# Pools: changing the model with no outage

**A pool is one spec that never changes, its machines, its keys in etcd and its planner. A change is a new pool, and its progress is one number that only rises, in the roster.** Names and machines follow from that
number, so each step is one write, and any gateway may take it. Under stock clients that never retry, a model was replaced with a fault at each step on real processes, and no text was inexact.
Requests can still fail if a ring loses a stage while its spares are between pools, as happened in one of those 26 runs.

## The problem

A cluster had one spec. Any change restarted every node at once and founded etcd afresh: 18 s down for `--max-queue-s`, 19 s for another model, and every open stream cut. `--stages 3` with two workers took a healthy cluster down for good.
Two more mechanisms existed only because two specs could meet in one etcd: `Asked`, by which a plan said what settings it was for, and ballots, by which gateways voted a fingerprint out.

## What is recorded

`cluster/catalog.py` has each pool's phase, and a posting for each machine that has been moved.

    STARTING < SWITCHING < CANCELLED < ABANDONED < OPEN < REMOVED < CLOSED

*Retiring* is not recorded: a pool retires because a later one of its lineage has switched. Nor is a machine's way back: one whose pool has ended is in the oldest open pool of that lineage. So a rollback needs no steps of its own.

| option | why not |
|---|---|
| The change in etcd, with compare-and-swap | etcd may be founded afresh at any time. The roster is the only record that lasts. Not built. |
| One last-writer-wins document | Of two commands at two gateways, one would be confirmed and then lost. Not built. |
| A recorded phase for the old pool too | "The old retires" at one gateway and "the new is given up" at another merge into no pool at all. Not built. |
| Four phases: starting, abandoned, open, closed | Built first. See the next table. |

## What seeded histories found

`tests/control/pool_world.py` runs the real catalog and steps on three gateways that die, go deaf, or pause for up to 90 s between deciding on a step and recording it. A history takes about 0.3 s.

| found | how often | now |
|---|---|---|
| A switch that spread late revived a pool that had been given up, whose machines had left. It would also have undone `relay model cancel`. | Seen in 1 of 6 histories that I read, of 26 with refusals | The switch is two steps. The first loses to a cancellation. The second is taken only once most gateways use the pool, and only then may the old one close. |
| With two steps, a late cancellation cut the streams that had begun on the new pool. | 4 of 1,000 | A cancelled pool finishes its streams, as any other does. |
| A worker went back to the old pool, at the word of a gateway that had a higher version but lacked its posting. | 1 of 200 | News is ordered by the machine's own posting first. |

My wrong guess was that letting *open* win every race was enough, since it never leaves a model without a pool. That keeps the record sound, but not the service.

Right after these, 1,000 histories of overlapping commands all came to rest with every model served and no stream cut, and 400 of one replacement at a time refused no request.
Of 400 of the former in which no ring is struck, 8 still refused requests for a while.
Their seeds were not kept. So the history of `test_random_changes_and_faults_end_with_every_model_served_and_cut_no_stream` was run again with `kills_stages=False`, for seeds 0 to 799. That covers both likely choices: the first 400, and the first 400 odd ones.
At `47ea659a`, the commit of those fixes, 8 of the 800 refuse requests, but only 6 and 5 of those two sets. So the count was not reproduced exactly, and these need not be the same eight. At `13183b80`, which recorded it, 6 do, of which two are new.

All ten were traced. In each, a gateway was paused for 28 to 89 s between deciding on a step and recording it:

| seeds | the late step | now |
|---|---|---|
| 32, 35, 88, 341 | It posted machines to a pool that had since been given up. It tied with a later posting, won by the pool's id, and so took the only ring apart. | None refuses. A posting is stamped with how far the pools have come, so the later one wins. |
| 51, 499, 684 | Likewise, to an added model that had since got another machine. | None refuses. |
| 464 | Likewise, but no pool had changed its phase between the two postings. | They still tie, and a model has no ring for 8.5 s ([H734](bugs/h734-late-step-of-a-change.md)). |
| 365, 416 | It switched to a pool that had since been given up or removed. That gateway alone refused requests, until it heard from another. | The model still shows it ([H734](bugs/h734-late-step-of-a-change.md)). A real front waits for new orders after a pause ([W320](bugs/w320-paused-front-serves-replaced-model.md)). |

At 0.6, those last three are the only ones of the 800 that refuse a request, and none cuts a stream.

## Real processes

`python -m experiments.model_changes`: three gateways, three workers for a ring of one stage, a front, and 12 of OpenAI's and Anthropic's clients in three dialects, streamed and whole. All share four cores, with other tests.
The toy and its sibling replace each other. They have one tokenizer, so only the text can show a mixture. Each cell is one run: requests failed, and the longest gap.

| killed | just recorded | machines moving | switched | old pool closed |
|---|---|---|---|---|
| The command | 0, 0.8 s | 0, 0.1 s | 0, 0.3 s | 0, 0.2 s |
| The gateway's machine that took it, and leads | 0, 0.2 s | 0, 0.2 s | 0, 0.2 s | 0, 0.3 s |
| All three cores | 0, 7.2 s | 0, 11.0 s | 0, 8.7 s | 0, 7.6 s |
| The old ring's machine | 0, 1.0 s | 0, 1.1 s | 0, 1.1 s | 0, 0.1 s |
| The new ring's machine | 0, 0.1 s | 0, 0.2 s | 0, 9.4 s | **140 refused**, 10.3 s |

None of the 13,949 texts was inexact. The command took 15 to 28 s.

The refusals showed a fault in the design. All other machines waited for the old pool's last stream, which may take an hour, while one ring with no spare took all new requests. Now spares and idle rings move on at once, and the old pool takes one back if it loses a stage.
The last two columns were run once more with that, for both rings' machines and the gateway: none of 4,264 requests failed. But the new ring's loss still left gaps of 16.7 and 11.4 s, since its spare was still restarting.
So the window no longer grows with the old streams, but it is not closed, and one clean run does not show that no request is refused in it.

`python -m tools simulate --changes` does the same in virtual time, with the real cores, workers and front, and adds and removes models too. In 32 seeds, with 287 faults, none of 8,744 requests had a wrong token.
None failed in the 16 seeds that strike no stage. In the other 16, which do, 145 failed.

## Smaller decisions

- **The registrar adds a pool's prefix in etcd,** as it already added a cluster's. Passing the prefix through `keys.py` would have touched membership, the election, the guard and the simulator. This way none of them knows of pools.
- **A core learns a model's facts from a helper process.** The probe of the arithmetic takes 3 to 4 s even with compiled kernels, and holds the interpreter, where fronts leave a core after 0.8 s of silence. I did not try a thread.
- **On one ring's machines, the names move first.** I had moved the machines first, and the old pool answered 503 meanwhile. A front waits for a pool that has just been named, so now no request fails unless the restart outlasts `--stall-s`.
  The estimate's 15 s is rounded up from a worker's restart, which took 4.4 s on quiet cores; on busy ones, gaps of 9 to 17 s include it. Its 1 Gbit/s is an assumption.
- **An added model inherits no `--sites`.** With them, its ring waited 10 s for a city in which it had been given no machine.
- **An outvoted gateway stays registered, and stands aside.** Ballots were needed only because it exited, and so could not be counted. A core of several pools cannot exit for one.
- **`relay serve` asks for a change only when its command has changed,** or a reboot would undo `relay model replace`. It does not exit when the change cannot work, since it may be the only gateway.

## Not done

- A model of many rings is down to one at the switch, until the old rings fall idle and restart. Moving half of them beforehand would be better under heavy load. No run had more than two rings on real processes.
- A spare that becomes a stage of the last ring just as it is posted away still leaves, once that ring has run dry. It is open, as [H541](bugs/h541-stage-lost-in-a-change.md).
- A gateway that missed the last `relay serve` of 0.4, and is upgraded after the rest, makes a pool of its older spec. That pool retires at once, but unposted workers may restart on the way. I only read this in the code. It is mended: [H542](bugs/h542-old-disk-restarts-every-worker.md).

## The rules in 0.7

[The manual](../docs/operate.md#changing-models) has what a user needs. These are the finer points.

A new model inherits the settings that suit any model, such as `--speculation`. A replacement also keeps the names, `--stages`, `--rings`, `--sites` and `--standby`.
Give `--draft-model`, `--chat-template`, `--quantize`, `--kv-cache-dtype` and `--max-model-len` again if it needs them. `--drafter` and `--override-generation-config` are only for `relay serve`, and are kept if the weights are the same.
The command names any of these that shaped the last model's answers, and that the new one lacks.

### What a replacement does

A *pool* is one model with one layout, its machines and its planner. `relay status --json` gives each worker's `pool`.

1. The command checks the model, and that some machines can hold it. If not, it says why, and nothing changes.
2. Every gateway that is up fetches the files. One with a full disk holds the change up, and `relay model list` names it.
3. Machines for one ring move to the new pool: spares if they suffice, or else a twin or another ring, whose streams go to the rings that stay. If there are spares for more of the rings that `--rings` asks for, those move too.
4. Once those rings serve, new requests go to them. So if you have many rings and few spares, choose a quiet hour.
5. Open streams finish on the old pool, for up to an hour. No stream gets two models' tokens. Spares move on at once, and each ring when its last stream ends. One stays for a stream that may outgrow the new pool's KV cache.
6. The remaining machines move, and every machine deletes its copy of the old files. Packed layers stay in `~/.cache/relay` until unused for 14 days.

The change is recorded on most gateways before it begins, and any of them carries it forward. So the command, or any machine, may die meanwhile.
Give the same command again to go on watching it.

**With machines for only one ring,** `replace` says what downtime to expect, and asks; `--yes` answers for a script. The workers first fetch the tokenizer and the drafter. Then open streams finish, the workers restart, and new requests wait meanwhile, for up to `--stall-s`.
A stream that a limit has slowed is computed at full speed, and its client gets the rest afterwards. The wait covers the restart of a coordinator or a worker. After ten minutes the workers begin to leave, and finish only the streams that are on the ring.
Once the pause has passed `--stall-s`, new requests get a 503.
If the tokens stay the same, as with another drafter, and the KV cache holds as long a context, open streams pause too, and go on afterwards.

**A change is given up,** and its machines go back, if:

| | after |
|---|---|
| A worker keeps dying in the new pool | Its fifth start |
| Its machines are lost, and no others are free | 2 to 3 minutes |
| A machine cannot fetch the tokenizer or the drafter, and no other is free. The old model serves meanwhile. | 7 minutes |
| A file changes or goes before every gateway has fetched it | Seconds |
| Its stages have loaded, and it does not serve | 3 minutes |
| The only gateway with its files is away | 10 minutes |

Spares are short during a change: the new ring has none for about ten seconds after the switch, and the old one may have none from step 3 on.
If a ring then loses a stage, new requests and its streams wait for a machine, for up to `--stall-s`.
If the new ring is still loading 25 s later, the old one takes a machine back.

### Several models

- A request's `model` chooses. One with none gets the oldest model.
- `add` takes spares, and any ring or twin beyond the first that neither `--rings` nor `--standby` asked for. It takes machines for one ring. For more, run `relay config set rings=N --model NAME`.
- Machines that join, and those of a removed model, go to the oldest model. A model that loses its only ring takes another's spare after about 15 s, and computes its KV cache again.
- Every gateway holds every model. Any worker may come to run any of them, so models are not kept secret from each other's machines.
- The rings' metrics have the label `pool` while a gateway has several.
- The last model cannot be removed, and there may be 64.

### Running `relay serve` again

With another model or layout it asks for a replacement, and accepts any downtime. That machine's API opens once the new model has its names, or after two minutes.
If too few machines can hold the new one, the terminal says so, the old one is served, and the change goes ahead when enough have joined. To withdraw it, run the earlier command, or `relay model cancel`.

[A command outranks the flags](flags-and-commands.md#the-rules-in-07), so a reboot does not undo `relay model replace`, `remove` or `cancel`, and a replaced model's files may be deleted.
If the only gateway has lost the files of every model that it serves, it does not start, and says what to do.

### Your files

Each gateway keeps its own copy of a model's template, tokenizer and config, so editing yours does nothing to a running cluster.
To serve an edit, run `relay model replace`. If no command has chosen the model, starting `relay serve` again does it too.

- **Weights** are too large to copy, and a GGUF file counts as weights throughout. Leave them where they were given. If they change or go, that gateway fetches them from another, if there is one. So with several gateways, new weights in the old place need `relay model replace`: a restart cannot tell them from damage.
- **To move a model,** copy it, run `relay model replace NAME NEW_PLACE` with the model's own flags, such as `--chat-template`, and delete the old one.
- **A draft model** may go at any time. The cluster then does without it.

### Over HTTP

| | body | |
|---|---|---|
| `GET /admin/models` | | Every pool: `pool`, `names`, `state`, `model`, `stages`, `machines`, and in `detail` what it waits for |
| `GET /admin/models/POOL` | | One, even if it has ended. `is_settled` says that every gateway and front follows its `state`. |
| `POST /admin/models` | `name`, `model`, and any of `stages`, `draft_model`, `chat_template`, `quantize`, `kv_cache_dtype`, `max_model_len` | Adds |
| `POST /admin/models/replace` | The same, and `allow_downtime` | |
| `POST /admin/models/remove`, `/cancel` | `name` | |

## A lead: a disk of 0.3 returns

In one of two runs of `audit.py from-03 --seed 6501`, a gateway that came back on its disk of 0.3 made every worker restart twice, and seven streams ended `unavailable` (P6). One run on `df50ad1e` kept P6.
It is mended: [H542](bugs/h542-old-disk-restarts-every-worker.md). That disk's spec becomes an open pool with an old stamp, and a machine with no posting goes to the oldest pool (`Catalog.pool_of`), perhaps until that is closed.
