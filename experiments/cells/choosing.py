"""How even the cells are, and how many turns leave their cache, under each way of choosing a cell.

python -m experiments.cells.choosing
"""

import math
from unittest.mock import patch

from relay.front.streams import cell_table, dispatcher
from tests.gateway.paper_cells import PaperCells, conversation

STREAMS, FRONTS, SHORT, LONG = 12_800, 21, 400, 2000
OPTIONS = {  # The tokens below which a stream passes a crowded cell, and the streams that make it popular.
    "the hash alone": (0, math.inf),
    "all pass a crowded cell": (math.inf, math.inf),
    "short prompts do": (cell_table.CHEAP_TOKENS, math.inf),
    "short or popular ones do": (cell_table.CHEAP_TOKENS, dispatcher.POPULAR_STREAMS),
}


def measure(popular_fifths: int, rings_left: int) -> str:
    """Half of the other conversations are long. Each has one turn, and one more after any loss of rings."""
    jobs = [
        conversation(0, LONG) if n % 5 < popular_fifths else conversation(n + 1, (SHORT, LONG)[n % 2])
        for n in range(STREAMS)
    ]
    first = (cells := PaperCells([24] * 7, FRONTS)).serve(jobs, STREAMS)
    cells.rings["0"] = rings_left
    turns = zip(jobs, first, cells.serve(jobs, STREAMS), strict=True)
    away = [one != two for job, one, two in turns if len(job.prompt) == LONG and job.prompt[0]]
    return f"{cells.imbalance:.2f}; {sum(away) / len(away):.0%}"


if __name__ == "__main__":
    for name, (tokens, streams) in OPTIONS.items():
        with (
            patch.object(cell_table, "CHEAP_TOKENS", tokens),
            patch.object(dispatcher, "POPULAR_STREAMS", streams),
        ):
            print(f"| {name} | {measure(0, 24)} | {measure(1, 24)} | {measure(0, 12)} |")
