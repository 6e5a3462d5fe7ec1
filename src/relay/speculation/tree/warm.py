"""Takes a forest through one step, so that its kernels are compiled before a request has to wait for them."""

import numpy as np

from relay.backend.interface import Sampling
from relay.speculation.interface import CANDIDATES, Candidates
from relay.speculation.tree.forest import Forest
from relay.speculation.tree.nodes import SequenceInfo
from relay.speculation.tree.selection import Terms


def warm() -> None:
    forest = Forest()
    forest.add(0, SequenceInfo("", Sampling(0), text=[0], prompt_length=1, total=8, limit_slots=8))
    forest.begin_step({0: 0}, now_s=0.0)
    terms = Terms(0.1, 1.0, 0.0, room=1, step_s=0.0, mean_speed=0.0, now_s=0.0)
    forest.usual_speed(terms.mean_speed, terms.now_s)
    forest.least_price(terms)
    forest.grow_best_first(terms)
    forest.grow_chains(length=1, room=1, now_s=0.0)
    forest.drafts()
    queries = forest.queries(terms, row_cost=0.0)
    forest.drafts_down_to(queries)
    shape = len(queries.records), CANDIDATES
    tokens, probabilities = np.zeros(shape, np.int32), np.zeros(shape, np.float32)
    forest.take_candidates(queries, Candidates(tokens, probabilities))
    forest.commit([(0, 0)], now_s=0.0)
    forest.let_catch_up(0, True)
    forest.uproot(0)
    forest.rest()
    forest.commit([(0, 0)], now_s=0.0)
    forest.begin_step({}, now_s=0.0)
    forest.remove(0)
