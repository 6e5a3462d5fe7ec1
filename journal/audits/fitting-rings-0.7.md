# Rings that shrink and grow, from outside

No token was wrong, and no request failed through a ring's growing back. Two promises were broken, and are mended: [H1780](../bugs/h1780-a-shrink-cut-a-long-stream.md) and [T1781](../bugs/t1781-a-restarted-ring-came-back-short-and-cold.md).
So is a delay, [T1782](../bugs/t1782-a-returning-machine-loaded-the-wrong-layers.md).

By someone who wrote none of the code, on four overloaded cores of a Xeon (Ice Lake, 2.8 GHz), so no real time was judged.

| promise | tried | verdict |
|---|---|---|
| Streams are exact through a shrink and a growth, none fails, and each is billed as it was told | SmolLM2-135M on three real machines of 0.77 GB, twice. Six prompts of 1,800 tokens, the second time with answers of 900, more than the shorter ring's cache holds. Short requests arrived as it grew | Kept: 50 of 50 equal `relay reference`, and the totals of `relay usage` equal the clients' |
| A second fault during a growth or a drain costs only time | 49 simulated runs: a kill, a power cut, a pause or SIGTERM, as the split was named or just after it took effect | Kept. The longest gap was 12.4 s. New requests had 503s while the ring was broken or stopping, as documented |
| A stream within `--stall-s` goes on (P46) | Simulated, with a stream too long for the shorter ring, and absences of 8 to 55 s | Broken (H1780) |
| A restarted ring comes back warm | Simulated, with machines 30 s apart | Broken (T1781) |
| One split's pages are never read under another, and are found again later | Simulated, with attention and recurrent layers | Kept |

After the fixes, the audit's `no-spare` ran once under load. Every fact that it checks as it runs was as promised, but it was stopped before its outputs and bills were judged.

Not tried: two models that share a spare, which was only read; a full disk beyond its own test; reordering; and the gap under 300 streams.

**The wait of 3 to 10 s** is shortened only where the stages hold seconds of work. By reading, the cost is what [the entry](../fitting-rings.md) admits: at such a load, a pause or a restart of 4 to 10 s costs two splits.

**Left as it was, and [since mended](../fitting-rings.md#fetching-and-requests-that-do-not-fit).** A stage that must fetch its new layers cannot be interrupted. If that is slow, or it has no direct path to a gateway, the shorter ring stays down although the lost machine may be back, until that machine is given the stage after a minute.
And while a ring is short, a prompt that only the whole ring could hold gets `context_length_exceeded`, and not a 503.

## Changed tests

| test | verdict |
|---|---|
| `test_repairs.py`, `test_single_faults.py` and `test_harmful_requests.py` in `tests/simulator`, and `test_short_rings.py` | As strict. Their machines are too small to share a stage, so the ring stays broken as before |
| `test_unequal_machines.py`; both `is_whole` probes | Stricter |
| `test_joining.py`, P92 | Weaker only by the new promise to fetch neighbours' layers. The same bytes are checked, when the ring first serves |
| `test_one_copy.py` | As strict |
| The audit's `no_spare`, P46 | It had stopped checking `/health` and `/status` with one stage down. That is restored, before the split |
| P331 | "After 10 s" is now "after 10 s at most", or 50 s after a whole restart |
| `test_failing_drafters.py`, `test_heads.py` | As strict: they expect retrieval and the reason, where they expected no drafter |
| `test_start_up_lines.py` | As strict. A named draft model now comes before the KV cache, so it takes less memory to be passed over. The whole line is still compared |
