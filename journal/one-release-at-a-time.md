# One release at a time

**0.7 runs beside no earlier release, and there is no way back from it. Old state is converted in one package, `migrations/`.** The price is an outage for each upgrade, or a second cluster.

## The problem

0.6 could run beside 0.5, and go back to it. Going back lost the usage since the upgrade, because the steps overwrote it and 0.5 cannot read the new format. Running beside it misbilled ([W490](bugs/w490-gateways-disagree-after-an-upgrade.md)), and took an added model down ([H940](bugs/h940-upgrade-takes-an-added-model-down.md)).
A released build cannot be taught anything, so every fix was a trick in the new one: a second sealed catalog, notes of who had started under which release, and plain copies of the accounts.

## Refusing old machines

Raising the protocol was not enough. An old machine has a good certificate, and only joining and the nodes' links checked the range. Gossip stated it, but merged the roster all the same. So two releases would have counted each other as level, and shared etcd and usage.

| option | verdict |
|---|---|
| A field in each message | Calls for news and specs have no body. |
| A header on each call and reply | Chosen. It stops what we take, and what we answer. |
| The header alone | An old gateway ignores it, takes our word, and starts to serve. So gossip's one required field has a new name, and it cannot decode ours. |
| Always refuse with 403 | That ends the caller's agent. One gateway that was upgraded too soon would have ended every old machine. So it answers 503 until it is level, which means that every gateway has been upgraded. |

Our first version forgot that a core hands usage to other gateways with a client of its own, which sent no header. The terminals of a real cluster showed it.

Earlier releases check no format, but each opens the file `lock` before it reads anything. That is now a folder, so they stop. Their message is poor, and the manual explains it.

## What could not be converted at the start

We first meant to convert everything from the folder alone. Three things need other machines' word.

- **A worker's sealed copy.** Only gateways can read it, so `migrations/encrypted.py` converts it when it is shown.
- **0.5's notes of flags and commands.** The disk of `relay serve` may have missed a command, and its flags would then undo that. Other gateways lack the specs to tell which flags a command changed. So `migrations/flags.py` runs once that gateway has caught up.
- **0.3's keys.** It recorded no deletion, so only a later list shows one, and an old disk may turn up at any time. Issuing a list's keys would bring deleted ones back. Closing the lists as each folder is converted would let one gateway that was upgraded too soon outrank the others' later edits. So lists stay in the keyring (`key_lists.py`).
  0.4's records did go: each is an issue or a revocation ([S410](bugs/s410-old-copies-bring-keys-back.md)).

## What is given up

A cluster that went back from 0.6 to 0.5 is no longer told apart. If a worker has been off since before it went back, it brings 0.6's models back. Remove such a worker.
