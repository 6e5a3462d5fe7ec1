# Usage on three gateways

*The pacing of threads has since given way to [a process for the accounts](accounts-process.md), with which `churn` [passes](accounts-process.md#churn).*

**A book's three holders follow from its name and the roster. They compare versions every four seconds, and `relay usage` has each book added up where it is.**
That alone did not save etcd. The agent's threads must also give way to its event loop, and a slow gateway must not be taken for a lost one.
**It is not enough yet: of [three whole runs](#three-whole-runs), one passed.** Every total was exact, but leases lapsed in two.

## The problem

On 56 gateways, each copied everybody's books, and every ten minutes fetched from all the others at once. Leases lapsed and did not recover, and each gateway had up to 2 GB of accounts after 143,000 requests.
One copy of 50,400 open rows, while a reader was open, grew SQLite's log from 20 to 433 MB, and it stayed so.

`python -m tools scale churn` shows it on one machine. It holds seven agents to 0.3 of a processor each, gives them 143,000 requests that no other has, and asks all seven for usage at once.

## What each change gained

On five cores of a Xeon Ice Lake, 2.8 GHz, while other work filled the rest of the host. Reads of etcd are those of the two minutes after the books are written.

| build, one run each | reads that failed, of 84 | totals | SQLite's log, MB | books at the end |
|---|---|---|---|---|
| `1dd3a480`: everybody copies everything | 78 | | 275 to 680 | |
| Three holders, and totals added up at them | 44 | Six of seven named the others as silent | | |
| And 100 rows for each pass of the loop | 6 | All answered, in 78 to 108 s | | Parts of nearly all, everywhere |
| The same with no page copied, by a mistake in a header | 12 | All answered, in 62 to 83 s | | On one gateway |
| And rests, a frozen heap, and patience with pages | **0** | Exact, in 70 to 122 s | 67 | Each on three |

That last run had no lapse, and still failed: the log was emptied only once it had passed the 64 MB that the command allows. It is now emptied at 32 MB. The last row's three changes were not measured apart.
One run since then had no failed read either, and was stopped before its verdict. Even with no agent held back, seven such totals at once took about 40 s.

The first row is from the script that this command replaced, whose requests had all joined their books' sums. Here each keeps a line, as if it had moved between cores, so adding up is as expensive as it can be.

**Wrong guess: that less copying would be enough.** An idle agent uses over half of its 0.3. Any thread that goes through rows holds the GIL for 5 ms each time that the loop makes a system call.
So such threads now take 100 rows for each pass of the loop, and rest for twice as long as a turn was kept waiting (`pacing.py`). That needs no rate to be chosen. The agent also freezes its start-up heap, as the other processes do. Lines cross the wire packed and in order, so a total never holds them all as objects.

**Wrong guess: that a page which misses its two seconds has failed.** A stand-in was then given the whole book, and missed its two seconds too. Soon each gateway had parts of nearly every book.
Now a page has 15 s, only one goes to a gateway at a time, and a gateway is lost only if it still fails ten seconds after its first failure.

## Three whole runs

**One passed, and the target is three.** These are all the runs at `e2d1ce13`, with the command's defaults, on five cores of a virtual AMD EPYC at 2.4 GHz.
The machine ran nothing else, but its host had other tenants. The last column is how long its 32 processors together waited for the host's, during the run and [a benchmark just before it](bills.md#speed).

| run | verdict | reads that failed, of 98 | leases that lapsed | wrong totals, of 14 | usage logs not whole on exactly three, of 7 | SQLite's log, MB | largest agent, MB | totals while held back, s | totals afterwards, s | waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, of 232 s | **failed** | 0 | **12** | 0 | **1** | 47 | 281 | 52 to 129 | 16 to 46 | 17 |
| 2, of 330 s | **failed** | **2** | **57** | 0 | 0 | 45 | 281 | 124 to 191 | 40 to 69 | 146 |
| 3, of 196 s | passed | 0 | 0 | 0 | 0 | 45 | 269 | 54 to 87 | 14 to 24 | 27 |

The host does not explain the first failure, since the run that passed waited longer. **The cause was not found, and nothing was changed.** The nodes' logs were not kept.

- The slower the totals, the more leases lapsed. Renewals pass through the agent that is adding up, so that is the first suspect. The command counts lapses only at the end, so we do not know when they came.
- Both failed reads were in the first look after the usage logs were written.
- The command does not say whether the misplaced usage log had too many copies or too few.

## The rule

| choice | why | passed over |
|---|---|---|
| Holders go by the book's owner, in the order in which that gateway already turns to the others | The core has that list on disk, so its courier works while its agent hangs. A gateway has about four partners. | Hashing each book: a gateway's partners would grow with every restart of a core. |
| A holder gives only what it had a round ago | A courier has delivered that by then, so a live book is sent once. | Knowing which cores live. |
| A copy is dropped only when all three holders by the whole roster have it | Those three never drop it, so no two gateways can each rely on the other. | Dropping when any three have it, which differing views of who is down make unsafe. |
| A total asks every gateway for its versions twice | A book that moves during the first round is found in the second. | A list of all books, which would be one more thing to agree on. |
| A gateway copies to its holders before it gives its part of a total | What a total has shown survives the loss of that disk, as it did when the asker kept a copy. | |
| Imported books have one set of holders | They can only be added up together. | Leaving them on every gateway. |

A copy is dropped from the spare first, or the spare would be ahead of the file, which means damage. It then goes from its latest rows down, so a power cut leaves a sound, earlier copy.

## The log

SQLite cuts the file to 16 MB as the log starts again. Over 32 MB the agent empties it, and takes no other gateway's page until it can. The check for damage reads seals a thousand rows at a time.
A core's own writes never wait, since a lone gateway would then hold usage only in memory. So a reader that never ends, such as an operator's shell, still lets the log grow by those.

## What is left

- Leases can still lapse when every gateway is short of processor time and is asked for a large total at once.
- Three gateways that are lost together may take a book with them. Nothing lists the books, so after a forced removal no total can name it. `relay remove` therefore refuses while the silent gateways could be all of some book's holders.
- A total reads every line of a request that moved between cores, on the gateway that is asked.
- The accounts still share the agent's process, and SQLite's file does not shrink when books are dropped: it uses the room again.
