# A newcomer's trial of the manual

A model that had read only the README, `docs/` and `--help` deployed Relay, managed a key, lost machines and found the verifier. Every task succeeded, and no
bug in the product was found. The manual lacked a way to rehearse on one host, and the most ordinary errors were not in its troubleshooting table.

It ran once, with SmolLM2-135M-Instruct, on five cores of a busy host. Each machine was a process with its own state folder, on loopback with no added delay.
There was one stream at a time, so this is no test under load, and its times are not benchmarks.

## What was done

| task | result |
|---|---|
| `pip install .` in a new environment, `relay plan`, four stages, then a spare and three gateways | It served. The plan's split was the real one. |
| A tenant's key from curl and the OpenAI and Anthropic SDKs; its usage; its revocation | Usage was counted, and the revoked key got a 401, also after a restore. |
| SIGKILL of a stage's agent in mid-stream, with no spare | A gap of 5.0 s, and the same text as an unbroken run. The ring grew back. |
| The same with a spare | A gap of 1.0 s, and the same text |
| SIGKILL of the first machine, with three gateways and Relay's client | A gap of 1.6 s, and the same text. `relay usage --strict` failed until it was back. |
| Finding where a draft is verified | `Verifier._accept` in `speculation/verifier.py`, as the architecture says |
| Cut, altered, expired and wrong kinds of token; a taken port; a shared folder; a long prompt | Each error said what was wrong. Only the expired token was in the troubleshooting table. |
| The examples of `tenants`, `config`, `explain`, `drain`, `keys import`, `model list`, and backup and restore | All worked as written. |

`make run`, `relay up`, `relay fault`, `make wheel` and `--host 0.0.0.0` were not tried.

## What stopped or misled, and what was mended

| what happened | now |
|---|---|
| `relay plan MODEL` failed for lack of `--memory-gb`. | The README gives a whole command. |
| The README installs with `pip install .`, and Deploying only from a wheel. | Deploying allows both. |
| The flags for one host had to be pieced together. Without `--advertise`, the nodes' ports opened on every interface. | Deploying has a paragraph on it. |
| During the first compile, `relay status` said to start `relay serve`, though the manual promised that it would say why nothing is served. | Both pages say that the port is still closed. |
| The five steps survive the loss of any machine but the first, and did not say so. | Step 5 points to three gateways. |
| `Streams recovered here`, `lost 0.3`, the `front` rows, and a count of drafts that fell were unexplained. | Operating explains them. |
| Ordinary errors were missing from Troubleshooting, such as the key that `relay chat` needs once any key exists. | They have rows. |
| The SDK example named the model `toy`, and got a 404. | It asks for the name. |
| The refusals had a 403 only for clusters without keys, but a tenant's key gets one at `/metrics`. | It has a row. |
| A repeated request came in 15 chunks instead of 200, and ended before the first kill was sent. Retrieval was said to search only the request. | Models says that it also searches the tenant's outputs, as the source confirmed afterwards. Another tenant's repeat took 200 chunks. |
