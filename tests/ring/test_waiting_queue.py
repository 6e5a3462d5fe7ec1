from relay.backend.interface import Sampling
from relay.ring.messages import Job, Submit, Tally
from relay.ring.sequence import Sequence
from relay.ring.waiting_queue import WaitingQueue


def rows_given_to_a_prompt(committed: tuple[int, ...]) -> int:
    """Of a step of 100 rows, when 200 streams have a token waiting."""
    backlog = WaitingQueue(row_bytes=512)
    for number, prompt in enumerate([(1,)] * 200 + [(1,) * 500]):
        submit = Submit(1, number, Job("tenant", prompt, 50, Sampling(0)), committed if number == 200 else ())
        sequence = Sequence(number, 0, submit, Tally(), now_s=0)
        backlog.add(sequence, now_s=0)
    return backlog.take(room=100, max_tokens=200).get(sequence, 0)


def test_committed_tokens_go_before_a_new_prompt():
    assert rows_given_to_a_prompt(committed=()) == 0


def test_streams_that_are_back_do_not_starve_one_that_is_still_stalled():
    assert rows_given_to_a_prompt(committed=(2, 3)) == 90
