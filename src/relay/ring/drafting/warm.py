"""Takes a forest through one step, so that its kernels are loaded before a request waits for them."""

import numpy as np

from relay.backend.interface import Sampling
from relay.ring.drafting.auction import Rules, Terms
from relay.ring.drafting.forest import Forest
from relay.ring.messages import Job, Submit, Tally
from relay.ring.sequence import Sequence
from relay.speculation.interface import CHOICES, Choices
from relay.speculation.ngram import append, follow, index_text


def warm() -> None:
    index = index_text([0], limit=3)
    append(index, 0)
    follow(index, [], 1)

    sequence = Sequence(0, 0, Submit(0, 0, Job("", (0,), 8, Sampling(0)), ()), Tally(), now_s=0.0)
    sequence.take_committed(1)
    forest = Forest()
    forest.add(sequence)
    forest.note_late_drafts(sequence, [(0, 0.5)])
    forest.catch_up([sequence], now_s=0.0)
    forest.grow(Terms(0.1, room=1, step_s=0.0, mean_speed=0.0, reviewing=False, now_s=0.0, rules=Rules()), {})
    windows = [sequence.cut_window(0.0, wants_draft=False, wants_feedback=False)]
    looks = forest.choose_looks(windows, row_cost=0.0)
    shape = len(looks.rows), CHOICES
    forest.take_choices(looks, Choices(np.zeros(shape, np.int32), np.zeros(shape, np.float32)))
    forest.count_doomed(windows, min_survival=0.0)
    forest.remove(sequence)
