from relay.backend.interface import Sampling
from relay.ring.messages import Job, Submit, Tally
from relay.ring.scheduling.waiting_queue import WaitingQueue
from relay.ring.sequence import Sequence
from relay.speculation.tree.forest import Drafts


def rows_given_to_a_prompt(committed: tuple[int, ...]) -> int:
    """Of a step of 100 rows, when 200 streams have a token waiting."""
    queue = WaitingQueue(row_bytes=512)
    for number, prompt in enumerate([(1,)] * 200 + [(1,) * 500]):
        submit = Submit(1, number, Job("tenant", prompt, 50, Sampling(0)), committed if number == 200 else ())
        sequence = Sequence(number, 0, submit, Tally(), now_s=0)
        queue.add(sequence, now_s=0)
    return queue.take(room=100, max_tokens=200, far_share=0).rows.get(sequence, 0)


def test_committed_tokens_go_before_a_new_prompt():
    assert rows_given_to_a_prompt(committed=()) == 0


def test_streams_that_are_back_do_not_starve_one_that_is_still_stalled():
    assert rows_given_to_a_prompt(committed=(2, 3)) == 95


def queue_of(*lengths: int, committed: tuple[int, ...] = ()) -> tuple[WaitingQueue, list[Sequence]]:
    """One tenant's prompts. The last has written `committed` already."""
    queue, sequences = WaitingQueue(row_bytes=512), []
    for number, length in enumerate(lengths):
        job = Job("tenant", (1,) * length, 50, Sampling(0))
        submit = Submit(1, number, job, committed if number == len(lengths) - 1 else ())
        sequences.append(Sequence(number, 0, submit, Tally(), now_s=0))
        queue.add(sequences[-1], now_s=1000 * number)
    return queue, sequences


def steps_until_sent(queue: WaitingQueue, wanted: Sequence, far_share: float = 0) -> int:
    for step in range(1, 10_000):
        for sequence, rows in queue.take(room=100, max_tokens=100, far_share=far_share).rows.items():
            sequence.cut_window(rows, Drafts(), tapped_from=None, now_s=0)
        if not wanted.unsent:
            return step
    raise AssertionError("it was never sent")


def test_a_short_request_passes_its_tenants_long_prompts_however_long_they_have_waited():
    queue, sequences = queue_of(30_000, 30_000, 4)
    assert steps_until_sent(queue, sequences[-1]) <= 2


def test_short_requests_take_at_most_half_the_turns_of_a_long_prompt():
    queue, sequences = queue_of(3000, *[100] * 200)
    assert steps_until_sent(queue, sequences[0]) <= 60


def test_a_stream_that_has_nearly_resumed_goes_before_every_prompt():
    queue, sequences = queue_of(500, 10, 40, committed=(2, 3))
    assert steps_until_sent(queue, sequences[-1]) == 1


def test_a_long_prompts_chunks_shrink_as_its_rows_get_dearer():
    near, far = (steps_until_sent(q, s[0], share) for share in (0, 1e-3) for q, s in [queue_of(10_000)])
    assert (near, far > 350) == (100, True)


def test_a_token_that_outweighs_a_step_leaves_another_tenants_prompt_its_share():
    queue, (long_text,) = queue_of(30_000)
    queue.take(room=30_000, max_tokens=1, far_share=0)
    long_text.cut_window(29_999, Drafts(), tapped_from=None, now_s=0)
    prompt = Sequence(1, 0, Submit(1, 1, Job("other", (1,) * 500, 50, Sampling(0)), ()), Tally(), now_s=0)
    for sequence in (long_text, prompt):
        queue.add(sequence, now_s=0)

    assert queue.take(room=100, max_tokens=1, far_share=0, read_share=0.01).rows == {long_text: 1, prompt: 20}
