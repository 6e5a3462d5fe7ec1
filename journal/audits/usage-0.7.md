# The new accounts, from outside

No usage was lost beyond what is promised, and none counted twice, except that a front which had hung for long was removed without `--force` ([L1460](../bugs/l1460-long-hung-front-was-removed.md), mended).

By someone who wrote none of the code, on real programs with the toy model, at `a421dcc6`, on four saturated cores of a Xeon (Ice Lake, 2.8 GHz). Each scenario ran once.
Each request had a tenant of its own, so `relay usage --strict` was compared request by request with what its client was told, about 4,000 in all.
They were whole replies, streams, `n` of 3, lists, stop strings, hang-ups and resumes.

| promise | tried under load | verdict |
|---|---|---|
| A request counts as its `usage` says, and a resume by itself | Everywhere below | Kept |
| A failed reply counts for its error's prefix | Ctrl-C of a front and of gateways; 41 errors of every shape | Kept |
| A lost core loses nothing, and nothing counts twice | Of five gateways, two cores killed, and then four paused for 12 s | Kept |
| A wrong clock loses nothing | Meanwhile one was five days ahead and one three behind, for seconds | Kept |
| A lost or old disk gets all back, but for its last seconds | Two disks emptied at once, then two others, then an old copy | Kept: 10 of 2,647 requests were short, each within 3 s of such a loss |
| A full disk loses nothing | One of three | Kept. Its removal was refused, with a reason that is cut JSON |
| Holders change with no loss | Two gateways joined, two were removed as they served, and two after their death | Kept |
| `--strict` fails unless a total is whole | Gateways killed or stopped | Kept. After Ctrl-C, as after a crash, the last two seconds wait for that gateway's return |
| A hung front is not removed | Frozen at the command, and long before it | Kept, and broken (L1460) |
| Totals of 0.6 do not move | Four used gateways upgraded, a backup of 0.6 put back, and all four replaced | Kept, in all 379 rows at each step |

One whole reply with three choices was flagged, by a checker that read only the first choice's prefix. A later checker added up all, and flagged none of five such replies.

After the last fixes, five gateways under load again had a core killed, two disks emptied and one gateway removed. Of 350 requests 5 were short, each within 3 s of the lost disks, and none was over.

Not tried: three holders lost at once, keys, closed days of 0.6, folders of 0.5, a clock that is wrong for minutes, and the bound on SQLite's log.
