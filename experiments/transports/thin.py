"""A link that falls to a trickle, in virtual time: how much of the line carries frames?

    python -m experiments.transports.thin

Each stream sends one row, and the next a trip after that has come. The figures are of the last 40 s of 60.
"""

from dataclasses import dataclass
from itertools import product

from relay.testbed.emulator.network import Line
from tests.transport.path import Path

ROW_BYTES, REST_OF_TRIP_S, STEP_S = 620, 0.13, 0.005


@dataclass(slots=True)
class _BufferedLine(Line):
    buffer_bytes: int = 0

    def has_room(self, now_s: float) -> bool:
        return (self.free_s - now_s) * self.bytes_per_s < self.buffer_bytes


def _serve(path: Path, due_s: list[float], for_s: float) -> int:
    """Returns how many rows came."""
    first, until_s = len(path.far.received), path.now_s + for_s
    while path.now_s < until_s:
        while due_s and due_s[0] <= path.now_s:
            due_s.pop(0)
            path.send(bytes(ROW_BYTES))
        seen = len(path.far.received)
        path.run(STEP_S)
        due_s += [arrived_s + REST_OF_TRIP_S for arrived_s, _ in path.far.received[seen:]]
    return len(path.far.received) - first


def trial(mbit_s: float, buffer_bytes: int, streams: int, loss_share: float) -> str:
    path, due_s = Path(delay_s=0.05), [0.18 * each / streams for each in range(streams)]
    for end in (path.near, path.far):
        end.line = _BufferedLine(0.05, 0, 125e6, path.random, loss_share, mtu_bytes=1500, buffer_bytes=2**22)
    before = _serve(path, due_s, 5) / 5
    path.set(bytes_per_s=mbit_s * 125e3, buffer_bytes=buffer_bytes)
    at_first = _serve(path, due_s, 20) / 20
    sent, dropped = len(path.near.sent_packets), path.near.dropped_by_queue
    rows_per_s = _serve(path, due_s, 40) / 40
    lost = (path.near.dropped_by_queue - dropped) / (len(path.near.sent_packets) - sent)
    path.set(bytes_per_s=125e6, buffer_bytes=2**22)
    _serve(path, due_s, 5)
    most = min(before, mbit_s * 125e3 / ROW_BYTES)
    after = _serve(path, due_s, 2) / 2 / before
    return f"{at_first / most:8.2f} {rows_per_s / most:8.2f} {lost:8.2f} {after:8.2f}"


def main() -> None:
    print("Mbit/s buffer streams loss | share of the most: first 20 s, later | overflow | 5 s after the heal")
    for case in product((0.1, 0.25, 1), (2_000, 16_000, 256_000), (8, 100), (0, 0.01)):
        print("{:6} {:6} {:7} {:4}".format(*case), trial(*case), flush=True)


if __name__ == "__main__":
    main()
