# Forwarding, NAT and thin links, checked by someone who did not write them

**No stream was wrong or silently cut. One promise was broken, and has since been mended: a thin city gave less than `--tcp-only` ([T1724](../bugs/t1724-every-way-is-thin.md)).**
Four smaller bugs were mended: [S1720](../bugs/s1720-a-spare-ends-forwarded-links.md), [S1721](../bugs/s1721-expired-certificate-as-a-control-server.md),
[H1722](../bugs/h1722-gateway-tried-last-behind-nat.md) and [D1723](../bugs/d1723-traceback-as-an-agent-stops.md).

Real programs ran on real packets, with a network namespace for each machine, the toy, 20 or 30 streams and no spares. Every request was compared with `relay reference`.
Each figure is one run, on four cores of a Xeon Ice Lake that were over 90% busy.

## Kept

| fault | longest gap | speed meanwhile |
|---|---|---|
| Sydney and Melbourne are cut | 0.8 s | 0.67. A direct hop of that length kept 0.72, so the author's 0.46 did not recur. |
| A cut outlasts TCP's retries, shortened by `tcp_retries2` | 1.7 s | 0.78 |
| A hop is cut under twins | 0.8 s | 0.71 |
| Then its forwarder, a stage, is killed | 1.3 s | 0.64 |
| Two neighbours change address at once | 1.8 s | 0.79 |
| The same, with every worker behind its own NAT, all at one private address, and `serve --no-worker` | 2.2 s | 0.92 |
| There, a worker or the only coordinator is killed | 10.8 s, 10.4 s | |
| There, the only gateway loses power for 10 s | Its clients are cut off, and it serves again after 27 s | |
| A hop is cut under `--tcp-only`, twice | 7.1 s, 7.2 s: such a link is opened again, as the manual says | 0.59, 0.45 |

- After the fixes, the scripts that had shown a cut link, a cut unused link, one thin link, a new address and a fast clock were all right.
- Eight streams on two cores made 186, 161 and 129 tokens a second with 1% loss, and 117, 163 and 130 in turn without. So no cost showed, in much noise.
- A forwarder reads and alters nothing, and a removed node is refused behind one that has not heard of its removal (`tests/transport/test_paths.py`).
- No removed identity was found to get in. An expired one does where its peer's gateway has a date before the expiry. That gives it nothing new: any key that has not been removed can renew.
- The simulator's seeds 20,000,000 to 20,000,023 pass. Two that have only workers that dial take about 50 s of a core each, which would explain a batch that timed out.

A rig that rewrites ports on the sender's own tun device lost up to a quarter of its datagrams to bad checksums. With NAT in a router's namespace, none were lost.

## Not checked

Bills; a paused forwarder that is not also the only gateway; a cut of many real minutes; a gateway's own wrong date; the status's notice of a clock; more than six forwarders.

## The changed fault test

`tests/testbed/test_drills.py` is as strict as before. Its one-way cut still needs every stream complete and exact, and now shows that the fault landed by a forwarded link, since the promise changed.
`mute:0` takes over the case in which a stage must be replaced.
