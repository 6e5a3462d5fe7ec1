# Forming fed its own overload

**168 rings form in 56 to 97 s on 32 cores, with a quarter of the changes of plan, and an idle gateway takes 0.29 cores where it took 0.54.** Those gains are of all this version's work on cells together.
The run of 25,000 streams for 11 minutes had not been made, and `python -m tools scale churn` had not passed. [A later entry](fifty-thousand-streams.md) has the larger runs.

## The problem

On four busy cores of a Xeon Ice Lake, 100 hollow workers and four gateways had two rings after 92 s, and had proposed 494 plans. The first guess, that shrinking and growing rings fought with forming, was wrong: no proposal changed a ring's length.
Three quarters changed no worker at all. Logs and profiles showed lateness making more work:

| lateness caused | now |
|---|---|
| Rings seemed to straggle. Each replacement took a spare, and spares were dealt again, which rewrites many plans. | In a cell of over 32 members, neither happens while it grows or over a quarter of its rings are silent. Repairs go on. |
| Each late link probed by every forwarder, once a second. | After two rounds with no quick way, it rests 3 s. So a cut just after such a spell is left up to 3 s later. |
| A slow handshake was made again through the forwarders, and that link stayed on a trunk. | No call is made for 10 s if the peer has answered slowly, or our own timers are late. |
| Each node changed forwarders as workers joined. Handshakes were a fifth of all samples. | In a large pool that is growing, a node with six keeps them. |
| At each change, a worker checked every plan, and a spare sized every stage: 23% of the hollow process. | A plan is checked once, and a spare stops at the first stage that its layers serve. |

Hollow machines also no longer sync their files, since one's sync stopped all in its process.
With most of these, the same cell had 22 rings after 123 s, on a host whose load had tripled. **None was measured by itself.**

## On 32 cores

32 virtual cores of an AMD EPYC, 14 gateways and 700 hollow workers, `b49dc1e9` and this change in turn. Each run formed, idled for 3 s, and began 25,000 streams of four tokens at a time over 20 s, for 20 s more, with no limits.
In the first two pairs other tenants took much of the host, so the third is the fair one.

| | before | after |
|---|---|---|
| formed, s | not in 120, 89, 62 | 77, 97, 56 |
| plans proposed | unfinished, 1,212, 1,093 | 265, 307, 277 |
| idle gateway in the third, cores: coordinator, agent, etcd, front | 0.26, 0.20, 0.06, 0.02 | 0.13, 0.13, 0.01, 0.02 |
| requests ended, of about 43,000 | none begun, 16,667, 14,058 | **11,903**, 41,513, 41,716 |
| refusals | none begun, 8,515, 2,139 | 566, 0, 0 |
| an agent's memory under load, MB | not loaded, 511, 485 | 260, 243, 244 |

**Every run was stopped 70 s after forming, before its clients had reported. So nothing is known of cut streams, wrong tokens or bills.**
In the first run after the change, the cores waited 204 s for their host, and workers were given up 116 times. The other two gave up none.
Over those 70 s the third averaged 24 cores: coordinators 6.6, fronts 5.5, hollow machines 5.5, helpers 2.5, agents 1.9, clients 1.9 and etcd 0.3. That includes the ramp, so the full load probably fills the host.

## What failed

- `churn` was begun three times on five cores of a host with a load over 100, and its two rings never served steadily. Its hollow process has 84 datagram links, and pings and heartbeats quicken when anything is late. That is the next thing to look at.
  A total now asks a gateway three times while its agent is heard, since one missed call of 2 s made the total incomplete. Only a unit test shows that.
- Three gateways with 100 streams ran for 15 minutes on two cores of that host. Their agents grew by 2 to 3 MB after the second minute. Once tests shared those cores, the rings stalled and **all 100 open streams were cut.** The cause was not traced.
- A profile of a coordinator under many requests is flat: placing 13%, calls to rate limiters 10%, and its tick 6%. No small change there reaches the aims of [a gateway's costs](front-costs.md).

## Seven gateways and one starved process

`test_no_stream_is_wrong_or_cut_through_a_loss[gateway-7]` had twelve hollow workers in one process, with 84 datagram links from gateways. On a full host that process got 0.27 to 0.5 of a core.
Stages were called silent about 1,000 times in a run, and 111 plans were proposed. In three runs of four, 26 to 60 of the 60 streams were cut. In four processes the same workers took 0.48 of a core in all, and two runs of two cut none.
So the rig now spreads them. The last release passed that test in one process, so a worker's idle links may have become dearer. That has not been measured.
