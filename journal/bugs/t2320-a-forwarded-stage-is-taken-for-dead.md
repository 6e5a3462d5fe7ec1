# T2320: A healthy stage that only dials out is replaced after an address changes, or as it goes home

State: open

## How it showed

In both runs of the audit's `dial-out`, on a Xeon Ice Lake whose cores were 90% busy or more. Every token was right.

| run | what happened | a neighbour reported the stage silent | cost |
|---|---|---|---|
| `f3fcc067`, seed 2261 | Perth got another address | 5.6 s later | Melbourne's stage was replaced, with a gap of 5.28 s |
| `86e8e0c4`, seed 36468 | Brisbane got another address | 4.6 s later | Perth's stage was replaced (P10) |
| the same | Melbourne's stage went home | 1.6 s later | It was replaced again, and was home after 91 s instead of 60 (P403) |

## Cause

**After a new address.** The link first survives, by trunks whose datagrams follow the address. But each trunk also has a TCP connection, which does not.
`Trunks.adopt` asks the kernel to end that when it is unanswered, which is 3 to 5 s after the change. So the node loses all its trunks, though they were working. Then two waits add up:

1. `Trunks._on_close` dials nothing. The next look does, up to 1 s later.
2. The link sends its lost blocks again only when a probe is echoed, and the next round is up to 1 s away.

A neighbour is suspected after 0.8 s. A ring with no twin acts on one suspicion at once, even if the gateway hears the suspect (`Liveness._culprit`).
The logs do not record a trunk's end. It is inferred from the code and the times: the two silences began about 4.8 and 3.8 s after the change.

**On going home, the cause is only partly known.** A new neighbour has 2.3 s, but its first message ends that allowance (`HeartbeatTimer.hear`). So Perth had heard Melbourne, and then nothing for 0.8 s.
Meanwhile Perth's end moved to another forwarder, and Melbourne's logged no move. The logs do not say why the link stalled. The worker that had just given up the stage was loading other layers, and may have been the forwarder.

## Fix

Not made. A trunk whose datagrams get through should be replaced before it is ended. Or it should be dialled again at once, and its links should probe as soon as it opens.
For any stall, the planner could wait longer before it blames a stage that the gateway hears and whose link is forwarded.

## Test

`tests/known_issues/test_new_addresses.py` runs the real `Trunks`, `Chooser` and `FailureDetector` in virtual time, with a stand-in for the sockets. It changes the address at ten moments of a second.

| | neighbour suspected, of 10 |
|---|---|
| as it is (the expected failure) | 10 |
| the trunk is not ended (the control) | 0 |
| it is dialled again at once | 4 |
| rounds of 0.3 s | 6 |
| both | 0 |

The last three rows were trials, and are not kept. No test shows the stall on going home.
