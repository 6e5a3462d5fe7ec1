"""What the other cells' streams keep of their speed when one is lost, in virtual time.

python -m experiments.cells.loss CELLS STREAMS_A_CELL PROMPT_TOKENS
"""

import sys
from itertools import pairwise
from statistics import median

from tests.simulator.cells import STRUCK, cluster, home_of, job_of, speed, strike
from tools.simulator.models import tiny_checkpoint

OUTPUT_TOKENS, SPAN_S = 200, 2

if __name__ == "__main__":
    cells, each_has, tokens = map(int, sys.argv[1:])
    checkpoint = tiny_checkpoint(tokens + OUTPUT_TOKENS)
    sim = cluster(cells=cells, gateway_count=1, checkpoint=checkpoint, capacity_pages=2**14)
    streams = [sim.submit_job(job_of(number, tokens, OUTPUT_TOKENS)) for number in range(cells * each_has)]
    sim.run_until(lambda: all(stream.tokens for stream in reversed(streams)))
    sim.run_for(SPAN_S)
    lost_s = sim.clock.now_s
    strike(sim, sim.names, power_loss=False)
    sim.run_for(3 * SPAN_S)
    others = [each for each in streams if home_of(sim, each.job) != STRUCK and not each.ended()]
    kept = (
        median(
            speed(each, lost_s + span * SPAN_S, SPAN_S) / speed(each, lost_s - SPAN_S, SPAN_S)
            for each in others
        )
        for span in range(3)
    )
    times_s = ([*each.arrivals_s, sim.clock.now_s] for each in streams if not each.ended())
    gap_s = max(b - a for each in times_s for a, b in pairwise(each) if b > lost_s)
    print(f"| {cells} | {each_has} | {tokens} | {', '.join(f'{each:.2f}' for each in kept)} | {gap_s:.1f} |")
