"""How many gateways take up a cell when one comes or goes, under each way of sharing them out.

python -m experiments.cells.gateways
"""

from collections import Counter
from hashlib import sha256
from itertools import product
from random import Random
from statistics import mean

from relay.cluster.cell_gateways import Holders, share_out
from relay.cluster.roster import site_of

CELLS, GATEWAYS, SITES, CLUSTERS = 15, 45, 8, 60


def draw(cell: str, gateway: str) -> bytes:
    return sha256(f"{cell} {gateway}".encode()).digest()


def rendezvous(cells: Holders, live: set[str]) -> Holders:
    return {cell: set(sorted(live, key=lambda each: draw(cell, each))[:3]) for cell in cells}


def dealt_in_turn(cells: Holders, live: set[str]) -> Holders:
    return {cell: set(sorted(live)[turn :: len(cells)]) for turn, cell in enumerate(cells)}


def bounded_rendezvous(cells: Holders, live: set[str]) -> Holders:
    holders, free, share = {cell: set[str]() for cell in cells}, set(live), len(live) // len(cells)
    pairs = sorted(product(cells, live), key=lambda pair: draw(*pair))
    for (most, any_site), (cell, gateway) in product(
        [(share, False), (share, True), (share + 1, True)], pairs
    ):
        own = holders[cell]
        if gateway in free and len(own) < most and (any_site or site_of(gateway) not in map(site_of, own)):
            own.add(gateway)
            free.remove(gateway)
    return holders


if __name__ == "__main__":
    for share in (rendezvous, dealt_in_turn, bounded_rendezvous, share_out):
        moves, loads = list[int](), list[int]()
        for seed in range(CLUSTERS):
            live = {
                f"{number % SITES}-{Random(f'{seed} {number}').getrandbits(20)}" for number in range(GATEWAYS)
            }
            before = share({str(cell): set() for cell in range(CELLS)}, live)
            loads += Counter(each for own in before.values() for each in own).values()
            for gateway in (Random(seed).choice(sorted(live)), "1-new"):
                moves.append(
                    sum(len(own - before[cell]) for cell, own in share(before, live ^ {gateway}).items())
                )
        print(f"| {share.__name__} | {max(loads)} | {mean(moves):.1f}; {max(moves)} |")
