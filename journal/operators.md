# An operator's machines and habits

**The conclusion.** Relay now meets an operator's tools with thin adapters, and with two small kernels of its own. Parity is a
twelve-line loop instead of a library found inside another project's wheel, at 1.7 times that library's cost. ARM has a dot
product with the same bits. For NAT we rely on the user's own tunnel. The scripts behind each claim are in `experiments/operators/`.

## Parity

We called Intel's ISA-L through `ctypes`, having searched `pyeclib`'s installed files for it. Nothing promised that it would be
there: a build from source, or a repackaging, would have put every link on TCP with one line in a log.

The [libraries that we compared before](lossy-links.md) each lack a wheel or are slow. Fast Reed-Solomon code looks bytes up with a
shuffle instruction, one for each kind of processor, and we expected to need that. We did not. Horner's rule over a coefficient's eight
bits only doubles and XORs whole shards, and LLVM vectorises that on any processor. In microseconds, the best of 15 on one core of a busy
machine with AVX-512:

| data shards of 1,408 bytes, parity, lost | ISA-L: encode, mend | ours |
|---|---|---|
| 72, 3, 1: a batch at 0.1% loss | 22, 26 | 29, 23 |
| 72, 8, 2: a batch at 1% | 29, 28 | 50, 33 |
| 144, 30, 10 | 107, 82 | 383, 182 |
| 144, 112, 112: the worst that a peer can ask | 311, 6,292 | 1,469, 14,387 |

A full ring of the toy sends about 60 such batches a second on a link, so the second line costs 0.1% of a core more. The shards were equal
to ISA-L's, byte for byte. The price is that `transport/` now imports the kernels' compiler; every process that has a link had already loaded it.
The version with ISA-L is in the commit before "Compute parity with a kernel of our own".

A link can still end up on TCP, and one that never tried UDP used to be missing from `relay status` altogether. Each link now reports one of three
reasons: datagrams are not wanted, there is no socket for them, or none is answered.

## ARM

x86's instruction multiplies unsigned bytes by signed ones, which is why our weights are unsigned levels. ARM's `sdot` takes two signed
bytes. Levels of up to seven bits are the same either way. For eight bits we had three choices:

| | |
|---|---|
| `usdot` | One instruction, but Graviton 2, Ampere Altra and the Raspberry Pi 5 lack it. |
| Split each level into halves, as on AVX2 | Twice the dot products. |
| **Subtract 128, and add back 128 times the inputs' sum** | The correction is the same in every lane, so it is one more instruction for each four. |

We built only the last. The sums are integers, so the bits cannot differ. Attention's 16-bit products stay on the portable path.
Under qemu, LLVM listed no dot product among the host's features although the processor had one, so we ask NumPy, which asks the kernel.

Under qemu as a Neoverse N1, all 32 of the kernel's tests had the specification's bits. As the middle stage of an x86 ring, where the planner
gave it one layer of Gemma 3 270M in Q4_K_M, it made three sampled outputs of 32 tokens that equalled the reference's. **Its speed is unmeasured:** qemu's says nothing.

## Sampling defaults

Many agents send no settings, and got a temperature of 1 over the whole vocabulary. The model's settings are now laid beneath the
request's in one place, where a body is parsed, so no dialect knows of them. They pass the same validation as a request's. They are in the
gateways' part of the fingerprint, and not in the model's digest, since a worker only ever sees a job with every setting spelled out.
`relay reference` takes them too. Otherwise a workload that names only a temperature would disagree with the cluster.

## Addresses

A joiner already finds the right address: the one by which it reaches its cluster. The first machine has nobody to route towards. Preferring a
tunnel would be wrong for a laptop on an unrelated VPN, so it keeps its default route, and prints the flag for each tunnel that it has.

A `serve` for one machine used to open three ports to the network. It now keeps them on loopback, and so must be given `--advertise` before
another machine can join. Both its start-up and `relay token` say so.

## WireGuard and Prometheus

[The manual](../docs/deploy.md#behind-nat) has what a user needs. These are the finer points.

Without `--advertise`, `serve` lists the addresses that it has in tunnels. An MTU of 1,280 is enough for datagrams, and
`relay status` shows `UDP, 1252 B`. With plain WireGuard and one machine that has a public address, each of the others needs only this:

```ini
[Interface]
PrivateKey = ITS_OWN
Address = 10.9.0.2/24

[Peer]
PublicKey = THE_HUBS
Endpoint = hub.example.org:51820
AllowedIPs = 10.9.0.0/24
PersistentKeepalive = 25
```

The hub lists each as a peer, and forwards on that interface. Every hop then goes by way of it, so make neighbours in the ring each
other's peers where you can. `experiments/operators/wireguard.sh` runs such a ring between network namespaces. Tailscale was not tried.

[`deploy/prometheus.yaml`](../deploy/prometheus.yaml) scrapes the gateways and loads [`deploy/alerts.yaml`](../deploy/alerts.yaml),
which has the warning signs for [each promise](../docs/guarantees.md). Import [`deploy/dashboard.json`](../deploy/dashboard.json) into Grafana.
`python -m experiments.operators.dashboard` runs every query in a real Prometheus, and takes a stage away to see the alerts
fire. Grafana itself was not run.

## Tests on two cores

`make test` took 40 minutes on two cores. Most of that was random faults, sweeps, and tests that each start a cluster. Those 710 are
now `make test-long`, by one list in `tests/conftest.py`, and CI runs both. The other 1,433 still include a stage killed under a
real client. In a fresh clone (`taskset -c 0,1 make test`, on a machine that was otherwise busy):

| | |
|---|---|
| two test processes | Given up at 5% after five minutes. Their clusters starved each other. |
| one process, with the simulator's stories | 14 minutes, and 3 more to install and compile |
| **one process, without them** | 9 minutes, and 12 with the set-up |
