# Limits that have no fix here

Each of these breaks something that a user might hope for. For each, this entry says why we did not mend it, or what an attempt found.

## A flipped bit that leaves a finite number

A checksum finds damage to bytes that should not change, so links, stored pages and weights on disk have one. But a step whose input was hit just after
its check, or whose processor erred, gives the right answer to another question, and nothing in that answer shows it. Only computing everything twice
on separate machines would, and a token would have to wait for both. That doubles the machines, and with one twin lost nothing could be served.
Checking weights and pages before each step would read them twice, in a step that is bound by reading them, and would still miss the processor.
Memory with error correction does that part for nothing.

## An old disk with no surviving witness

Take two histories. In one, a cluster stops and starts again. In the other, it goes on to delete a key, and then every machine that heard of that is lost
or is put back to its earlier disk. The machines that start have the same bytes in both, and hear the same messages. Serving in the first, as they
must, they serve in the second. So a gateway waits for every other that it knows of, and for any that a worker knows of
([L2](bugs/l2-old-disk-acts-alone.md)), and can do no more. A counter in hardware or in an outside service would be a witness, and Relay has neither.

## A gateway that reaches no witness

The witness may also live, and be out of reach. A gateway that is cut off, or restarts on an old disk while its only spare is off, hears just what one hears whose
other machines are gone for good. That one must go on serving (P78, P297), so this one takes a revoked key, or renews a removed machine, until it meets a machine that knows
([S411](bugs/s411-out-of-reach-of-every-witness.md)). Serving only with a majority would end it, and would let the loss of two gateways in three stop every request.

## A key that 0.3 deleted, in a backup of its file

0.3 kept only the last text of its keys, so nothing records that a key was ever in it. A file with such a key and a file with a new key give Relay the same
input, and the second must be taken ([S410](bugs/s410-old-copies-bring-keys-back.md)). `relay keys revoke -` ends such a key for good.

## A keys file that is half written at a start

`KEY ac` is the whole file of the tenant `ac`, as many stores of secrets write it, and also what a writer of `KEY acme` has written so far. A file with no last line break must be
taken (P187), so both are ([S412](bugs/s412-half-written-at-the-start.md)). The whole line holds within a second of its end. Half a key works only if it has 16 characters.

## A front is trusted

Usage is what clients were told (P113), and only the front that holds their sockets knows that. A front that lies sends the same messages as one that was
killed with a reply unsent, or that carried a stream from a lost coordinator ([S385](bugs/s385-a-front-can-misreport.md)). Likewise a coordinator cannot tell a job that is run again from one whose
last coordinator was cut off, and a limit must not cut that one ([S386](bugs/s386-a-grant-can-be-used-again.md)). No check would protect a tenant in any case: the front has seen its key.

## A record's ending in a power cut

Whether a reply was `complete` or `disconnected` is known only once its last byte has left, and the power can go before the next write. To record `complete` sooner
would be false of each client that hangs up just then. So the record stays `unfinished`, which is all that its gateway knew. P117 promises a record and not its
ending: the record is written no later than the request's counts, which are synced before the reply ends ([L3003](bugs/l3003-usage-was-confirmed-before-its-sync.md)).
A front on another machine could keep each ending until it is confirmed. That would cost a second sync for each request and change no bill, so we did not build it.

## What 0.7 billed twice for a name with U+0000

Such a request left both its line and its share of the sum ([W3010](bugs/w3010-nul-in-a-name-billed-twice.md)), but only with an old SQLite, and not in the copies that
its coordinator sent from memory. A sound copy has the same two rows after two like requests, of which a crash kept the second from joining the sum. A folder does not say
which it is, so a repair would take real usage from some. An upgrade must also leave totals as they were (P449), since they may have been billed.

## A flood of callers with no key

Until its bytes have been read, a tenant's connection is like each of the flood's. Until a coordinator has judged it, so is a key that the front has not seen, from the flood's own address
([S730](bugs/s730-keyless-flood-holds-up-tenants.md)). Each waits its turn, for about 2 s in our trial. A firewall or a proxy, which sees the real addresses first, can do more.

## A bare quote that looks like a string's end

A model that forgets to escape a quote, and goes on with closing brackets and a raw line break, has written byte for byte a finished answer with prose after it.
One that goes on with a comma, a key and a colon has written the next member. No rule can tell these apart, so the quote is taken for the string's end, and
`steered` shows where Relay then stepped in ([deciding by position](guided-by-position.md#what-no-rule-can-tell)).

## The model's own token under a regex or a Lark grammar

These mask the draw before it is made, so nobody knows which token the model would have written. Their replies have no `steered`.

## A quoted call

Where the vocabulary has a token for a call's tag, a quote that spells the tag in other tokens is text ([marks are tokens](marks-are-tokens.md)). What is left of
[W420](bugs/w420-quoted-call-is-a-call.md) is the quote that has the very tokens of a call:

- The model writes the tag's own token inside its example.
- Its vocabulary has no such token, as with SmolLM2 and Gemma 3, or its format has no tag, as with Llama 3.
- The example leaves out the outer tag, as Qwen3-Coder's real calls often do.

One sequence of tokens then has two meanings, so any rule gets one of them wrong. The same holds for a thought that mentions its end, if ordinary tokens opened it or the end has no token.

## A value with no type, in the formats with tags

These formats write a string without quotes, so `"12"` and `12` are the same tokens. If the parameter's schema allows both, nothing says which was meant
([W421](bugs/w421-untyped-value-in-tags.md)). To fail such calls would also fail every `null` of an optional string.

## A file of keys that looks just like an edit

A text that only lacks the newest keys is what an operator writes to delete them. It is also what `cp` of a backup leaves, or a writer that is killed at the end of a
line. [L1](bugs/l1-keys-that-merge.md) has the attempt to refuse it, after which keys that were meant to be deleted went on working.

## A removed gateway keeps the authority's key

Any gateway must be able to admit and renew machines when the others are lost, so each has the key, and nobody can be made to forget one.
A new authority could be made at each removal, but would not help. Until then that gateway could admit any number of others, which nothing tells from honest ones, and it
has read every API key. So the operator must vouch for each machine again and replace each key, which is what starting a new cluster is.
A gateway that is only lost or retired needs none of this.

## A forged `user` where there are no keys

With no secret, two callers can send the same bytes, and behind a proxy from the same address. Nothing can tell them apart. So Relay demands keys beyond
loopback, unless it is given `--allow-unauthenticated`, and a key's tenant always outranks `user`.

## One tenant's stored pages evict another's

A full store drops the pages that were used longest ago, whoever's they are. That costs the loser time, and never a token. No finite store can avoid it
for any number of tenants. A share for each would bound it, and we did not try one: a worker's files bear no mark of their tenant, so that whoever reads
the disk cannot tell whose they are or how much each has sent, and shares would need that mark. `--kv-disk-gb` should hold every tenant's working set.

## etcd 3.5.1

Its makers advise against it, since a crash can leave its members disagreeing. It is the newest that installs with pip, and Relay installs with pip alone.
So nothing that matters rests on it alone. Keys, admissions and removals are in each gateway's roster, plans are remembered and written back, and an etcd that is
old, empty or broken is founded afresh ([H3](bugs/h3-forgetful-etcd.md)). It listens only on loopback. A newer one on the path is used instead.
We have not provoked that disagreement itself.

## An adapter that no machine can see

0.6 stored only the files that it read, so a folder with a LoRA adapter and the same folder without one left the same bytes in every state folder. If that folder has been moved, or its gateway removed,
0.8 starts alike in both cases. It must serve the sound model, as losing one machine loses none, and so it serves the other's base. The Hub is a second witness for a model that came from there, but only while a gateway
can reach it and may read the repository ([W3290](bugs/w3290-a-lost-gateway-left-an-adapters-base-in-service.md)). Refusing every old model that has no witness would end the wrong answer, and stop each of those sound ones.

## A cached model with no listing, and no Hub

A cache that was filled file by file looks the same whether it holds a whole model or lacks its template or its adapter. Offline, 0.6 stored both alike, whether it was given the id or the folder.
So an upgrade with no Hub in reach must refuse both or serve both. It refuses, as it does such an id when it is new, and the files are at hand for the way out: `relay model replace` with their folder
([H3291](bugs/h3291-a-silent-hub-kept-a-sound-model-refused.md)).
