# Seven new scenarios, on `df50ad1e` and after its fixes

**Each new scenario breaks a promise on `df50ad1e`, and none does after the fixes.** They show W301, W330, L300, L310 and H310. One found a new bug, [H642](../bugs/h642-resume-on-a-small-cache-was-final.md), which is mended.

The seed was 641. The same [audit](../../tools/audit/README.md) ran against both versions, from each one's root and with its Python.

| scenario | on `df50ad1e` | bug | all kept at |
|---|---|---|---|
| `hang-ups` | P113: 10 of 24 tenants had a wrong bill, with their answer counted twice | W301 | `f7d7325b` |
| `smaller-spare` | P1, P2, P3, P6: an answer ended with `length` after 50 of 150 tokens | W330 | `427771e2` |
| `lone-front` | P113: 3 delivered replies were never billed. P28: 2 streams were silent for 15 s. | L300, H325 | `427771e2` |
| `changed-disks` | P8: a confirmed setting of 150 became 200 on all three gateways | L310 | `f7d7325b` |
| `long-queue` | P4, P29, P46, P110: 15 of 66 queued streams ended with `stalled` | H310 | `427771e2` |
| `choices` | P113: a list with six resumed choices counted as seven requests | W303 | `f7d7325b` |
| `streak` | P43: a gap of 22.5 s, for at most 22. After the fixes it was 8.0 s. | perhaps H320 | `427771e2` |

At `29bd1d13`, with the seed 642, all but `lone-front` and `streak` ran again, and kept every promise that they check.

## How far to trust this

- Up to four scenarios shared three cores, where each should have eight. So `streak`'s narrow miss proves little. For the same reason, discount the P28 that `long-queue` also broke on `df50ad1e`, by 200s that came about a second late.
- P43 speaks of a second fault. `streak` holds five in a row to the same 22 s.
- `lone-front` needs a report of usage to be in flight as the power goes. With the front beside its gateway, one run of 3,586 requests had none, and passed on `df50ad1e`. So the front is now in Perth. It can still miss by chance.
- The full disk of `changed-disks` is a limit of 0 bytes on the files of one agent. Its etcd and its core can still write. That half of the scenario passed on both versions.
- Relay's own client is still never run behind a queue, and no scenario asks for `prompt_logprobs`.
