# A second reading of 0.7's upgrade, refusals and limits

**One deleted test guarded stored state, and is back. No other change to a fault test is looser than the changed promises.** The reader wrote none of `f1f87e36`.

## Changed and deleted tests

| change | verdict |
|---|---|
| A worker that saw an abandoned upgrade: deleted with its rule | **Looser.** A deleted key came back ([S1480](../bugs/s1480-a-worker-undid-edits-of-the-keys.md)). Both are restored. |
| Going back to 0.5, and running beside it (H940, and a removal in an upgrade): deleted | Those promises were withdrawn. |
| `tools/histories.py` and `from-04` let a key end that any disk has as deleted | That is P115 as narrowed. A deletion must now be a revocation, which is stricter. |
| Longer keys in `tests/agent` | The same assertions. |
| A carried stream's limit rose from 1 to 700 tokens a minute | It could no longer start. Its tenant is still in debt when it is carried. |
| Prompts of 60,000 tokens need 3,800 s of the limit, where others need 4,000 | Accepted, though it was set after a miss. The case is new, and gets 3,932 to 4,037: such a prompt needs a minute to itself. The old case's floor and the bound of 1.3 have not moved. |
| The audit's clients keep the fingerprint if they have tools | That is P26 as narrowed, and `resumes` checks the refusal. It excuses one for any answer with tools that has a call or ends with `length`, even before the call. |

## Does each fix have a test?

Each fix's deciding line was undone in turn. A test failed for S386, S410, S413 (stored, and in a file), S1217 (the flag, and the terminal), W321, W391 (the room, and the cut), W424, W521 (the fit, the 400 and the pace), W1042, the hung front, and adapters (in a folder, on the Hub and in GGUF).

The stop of a reboot with an early GGUF file was not caught by the test that came with it. It also stopped the cluster's other models. Both are mended.

## The audit

With the seed 1487, on seven cores of a Xeon Ice Lake at 2.8 GHz, `limits`, `resumes`, `from-03` and `from-04` broke no promise.

An earlier run of `limits` on three cores had broken P4 and P114: a stream had 580 of its 600 tokens when its client's 180 s ran out. **The cause was the full processor, and not the pace:** tenants with no limit were as slow.

| cores | busy | median tokens a second, with a limit on tokens | with no limit | longest stream with that limit |
|---|---|---|---|---|
| 3 | 97% | 4.1 | 4.2 | 180 s |
| 7, shared with other tests | 89% | 8.6 | 10.3 | 91 s |

## On the real programs, from 0.6

| trial | result |
|---|---|
| One of three gateways is upgraded early | It waits and says why. The others gave 274 of 274 answers, and changed keys. |
| Kills in the first 0.1 s of a conversion | The next start finished it, with the same keys and totals. |
| One backup of 0.6 is restored, and then all three | As the manual says. |
| A short key is stored | It gets a 401, and can be revoked. An admin key can be made on a gateway's machine. |
| An early GGUF file is stored, beside another model | The other serves, after about 50 s. The refused one's pool kept its machine, even once its fields were written. That is mended for `relay serve`. `relay model replace` still wants a spare. |
| A folder with an adapter, or a Hub cache with no listing, is stored | **It is still served as it was.** The terminal says so for the model of `relay serve`, but not for an added folder. |
