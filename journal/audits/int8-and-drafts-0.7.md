# The 8-bit types, shared prefixes and drafters, from outside

No token was wrong, no stream was cut, and no existing type's bits had changed. Start-up gave bad advice for one family ([W1700](../bugs/w1700-an-8-bit-cache-was-advised-for-biased-keys.md)),
and a rare template ended `relay distill` ([H1701](../bugs/h1701-a-template-for-one-turn-ended-distilling.md)). Both are mended.

By someone who wrote none of that code, on four cores of a Xeon (Ice Lake, 2.8 GHz) that was overloaded throughout. So no promise of speed or of a gap's length was checked.

| promise | tried | verdict |
|---|---|---|
| Existing types keep 0.6's bits | 68 random models of mixed types and every kind of layer, with trees, in both releases. SmolLM2-135M as stored and in `q8_0`, against 0.6's `relay reference`. | Kept |
| A row's bits depend on its path alone | 284 random models, most with the new types, on VNNI, AVX2 or portable tiles. Up to nine streams shared up to 1,560 tokens, with trees of up to 130 rows, rollbacks, and NaN or noise in unused slots. | Kept |
| The new types compute the right thing | Every architecture's tiny files, and latent heads of several widths, against the stored model. Rows from zero and subnormal to 1e17. | Kept, but for large biases of keys |
| Exact after a fault | The 360M with both options, its sibling and `--standby`: twelve streams on shared prompts, and three stages killed, before the fixes and after. The 135M with no spare, whose ring shrank and then lost its first stage. 36 simulated seeds with both options. | Kept: all 88 answers were whole and exact. Usage equalled what clients were told. |
| Any processor may join | A ring of a VNNI and an AVX2 build, whose AVX2 worker was killed | Kept |
| A page serves only its own type and tenant | One state folder, restarted with and without the options in turn | Kept. Each type found its own stored pages again, and another tenant found none. |
| A resume never joins two types | Across a restart with `--kv-cache-dtype int8`, and across `relay model replace` | Refused with `fingerprint_mismatch` |
| Commands keep the options | `relay config set`, `relay model replace` and a restart, with a joiner | Kept. `config set` refuses the two by name. |
| 0.6's drafters work | One that 0.6 distilled, on the same 15 requests in both releases | Kept: 107 accepted drafts, against 62 |
| No step waits for a compiler | The 360M's first requests | Broken: a first stage hung for 10 s and exited. Its author had [just fixed that](../price-of-a-row.md), and the same run then compiled nothing. |

Not checked: real AMX, ARM, a trained model other than SmolLM2, `relay model add`, and a named draft model on small workers.

## Changed tests

- `test_kernels.py`, `test_invariance.py` and `test_quantize.py` only add types and cases.
- `test_heads.py` and `test_failing_drafters.py` now expect retrieval and a reason, where they expected no drafter. `test_start_up_lines.py` needs a smaller machine to drop a named draft model. Both promises were changed on purpose.
- `test_distill_through_a_cluster.py` leaves out three given rows, and asserts that it is only three. `test_self_chat.py` covers the test that `test_distill.py` lost.
- `test_draft_limit.py` has longer answers and the same assertions. It has no fault, and checks only a name in the status.
