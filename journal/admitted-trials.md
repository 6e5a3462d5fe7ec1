# What this journal admitted, tried

Earlier entries admit fifteen weaknesses of security, mostly from reading the code. Each has now been tried on real processes, with the toy, on one machine.
**Idle connections and wide requests did no harm. A caller with no key did:** it could delay every tenant by 13 s, and fill a front's memory.
Each trial is one run, on three cores that the load shared.

## Floods

Another tenant began a stream every 0.4 s, for 12 s, half of them on new connections. These are its worst waits for a first token, in seconds. P96 allows 2.

| the other caller | before | now |
|---|---|---|
| Nothing | 0.02 | |
| Holds 12,000 idle connections | 0.15 | |
| Opens 8,000 to 10,000 a second, silent or with half a request | 0.38 | |
| Asks for 64 choices with 20 log-probabilities: streamed, whole, unread, echoed, or 32 short ones at once | 1.09 | |
| Sends wrong keys on 2,000 connections | 3.34 | 0.37 |
| Likewise on 8,000 | 12.94 | 1.92 |
| Asks for `/health` on 12,000 | 11.59, and one was reset | 0.46 |
| Sends a wrong key and resets, 2,300 times a second | 2.32 | **2.21** |

The last four are [S730](bugs/s730-keyless-flood-holds-up-tenants.md). The last also grew the front by 8 MB a second ([S731](bugs/s731-reset-connections-fill-a-front.md)).
Just after it, the 64 whole choices once gave a gap of 1.7 s. Without it, and since the fix, their longest was 0.3 s.
Shares are still for each front, as `docs/api.md` says. A tenant's limits are for the whole cluster.

## The others

| trial | result | bug |
|---|---|---|
| Import a title, a header, or a name before a UUID | Each file is refused | [S305](bugs/s305-a-title-became-a-key.md) |
| Upgrade a 0.4 that took `//` and `Production` for keys | Both get a 401 | S305 |
| A worker returns with a later copy of 0.4, in which a deleted key was put back | **The key works,** until it is revoked | [S410](bugs/s410-old-copies-bring-keys-back.md) |
| Import a backup of 0.3's file | **Its deleted key works** | S410 |
| Revoke a key while the agent of one of seven gateways hangs | That gateway refuses it | [S304](bugs/s304-hung-agent-among-seven.md) |
| Restart a lone gateway on an old disk, while its spare is paused | **A revoked key works,** until 0.2 s after the spare wakes | [S411](bugs/s411-out-of-reach-of-every-witness.md) |
| A removed machine reaches only a gateway that missed the removal | **It is renewed,** and is shut out once another gateway is back | S411 |
| Start on a keys file that is cut within a tenant's name | **A request is billed to half the name** | [S412](bugs/s412-half-written-at-the-start.md) |
| A front calls six new streams carried, under a limit of one | Five are refused | [S386](bugs/s386-a-grant-can-be-used-again.md) has what is left |
| A front reports usage that never was, under a key that it has seen | **It is billed** | [S385](bugs/s385-a-front-can-misreport.md) |
| A front never reads, on eight links | The core grows by under 300 MB | [S306](bugs/s306-costs-with-no-bound.md) |
| Bodies of 31 MiB on six connections | The whole gateway peaks at 485 MB, and another tenant waits 0.3 s | S306 |
| 100 streams of predictable output, on `harbourline` | Another tenant falls from 20.5 tokens a second to 11.5, where speculation off gives 4.7. This was after the fix, on a crowded machine. | [T415](bugs/t415-no-share-of-the-draft-budget.md) |
| Kill each worker that runs one job, among 22 in two cells | It ends `harmful` after 4, 5 and 4 kills, all in one cell. It spreads only from a cell with no ring left. | [H414](bugs/h414-each-cell-convicts-alone.md) |
| Guess `sk-1234` from its id | **Found** | [S413](bugs/s413-short-keys-can-be-guessed.md) |

## The hangs

These were traced to their bugs, whose entries say what was run.

| admitted | bug |
|---|---|
| Leases lapse for minutes | [H329](bugs/h329-overload-feeds-itself.md) |
| A stage is lost in a change, or is posted away as it is assigned | [H541](bugs/h541-stage-lost-in-a-change.md) |
| A gateway pauses in a change | [H734](bugs/h734-late-step-of-a-change.md) |
| One machine cannot fetch a new model | [H540](bugs/h540-one-machine-cannot-fetch.md) |
| Gateways restart on full disks | [H549](bugs/h549-gateways-restart-on-full-disks.md) |
| A full disk keeps old settings | [H352](bugs/h352-full-disk-misses-orders.md) |
| Every core's arithmetic changes | [H544](bugs/h544-front-keeps-old-arithmetic.md) |
| No clock stands behind a schema's work | S306 |
| A replacement begins on one ring | [H307](bugs/h307-rings-of-each-cell.md) |
| A gateway of 0.4 is upgraded last | [H542](bugs/h542-old-disk-restarts-every-worker.md) |
| A machine needs a replaced model's files | [H301](bugs/h301-deleted-model-stops-reboot.md) |
| An update from the Hub is interrupted | [H543](bugs/h543-interrupted-hub-update.md) |
| A sound first stage is taken for deaf | [H733](bugs/h733-true-report-counted-as-deafness.md) |
| Two slow stages | [H545](bugs/h545-two-slow-stages.md) |
| A tight fit | [H546](bugs/h546-tight-fit-is-missed.md) |
| Sites that are not named | [H547](bugs/h547-unnamed-sites-found-no-cell.md) |
| A replacement never finishes loading | [H548](bugs/h548-replacement-never-loads.md) |
