"""What the first stage sends a gateway while tokens are tentative."""

from relay.backend.interface import Logprobs
from relay.ring.messages import Commit
from relay.ring.trial import Trial

SCORES = (Logprobs(-9.0, ()),)


def verified(offset: int, *tokens: int) -> Commit:
    logprobs = tuple(Logprobs(-token, ()) for token in tokens)
    return Commit(7, offset, tokens, logprobs, (), () if offset else SCORES, 0 if offset else 32)


def test_tentative_tokens_come_with_their_reports_once_it_has_passed():
    trial = Trial(committed=0, max_tokens=9)

    held, passed = (
        trial.release(verified(0, 1, 2), tentative=2),
        trial.release(verified(2, 3, 4), tentative=1),
    )

    assert (held.tokens, held.logprobs, held.prompt_logprobs) == ((), (), ())
    assert passed == verified(0, 1, 2, 3)


def test_nothing_of_a_dropped_trial_is_sent():
    trial = Trial(committed=5, max_tokens=9)
    trial.release(verified(5, 1, 2), tentative=1)

    trial.drop()

    assert (trial.refused, trial.release(verified(6, 3), tentative=0)) == (6, verified(6, 3))


def test_tokens_past_the_limit_only_decide_the_trial():
    trial = Trial(committed=5, max_tokens=6)

    assert trial.release(verified(5, 1, 2, 3), tentative=0) == verified(5, 1)
