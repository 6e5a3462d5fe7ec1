from types import SimpleNamespace

import pytest

from relay.backend.interface import Logprobs
from relay.ring.checks import check_commits, check_verdicts
from relay.ring.messages import Commit, Commits, ProtocolError, Verdicts
from relay.speculation.windows import Verdict

VOCABULARY = 10


def as_commit(token: int, rival: int) -> None:
    check_commits(Commits((Commit(0, 0, (token,), (Logprobs(0, ((rival, 0),)),)),)), VOCABULARY)


def as_verdict(token: int, rival: int) -> None:
    verdict = Verdict(0, 0, (token,), (Logprobs(0, ((rival, 0),)),))
    check_verdicts(Verdicts(0, 0, (verdict,), (), b"", (), ()), SimpleNamespace(vocabulary=VOCABULARY))


@pytest.mark.parametrize("check", [as_commit, as_verdict])
@pytest.mark.parametrize(("token", "rival"), [(VOCABULARY, 0), (0, VOCABULARY), (0, -1)])
def test_a_token_outside_the_vocabulary_is_refused(check, token, rival):
    check(VOCABULARY - 1, VOCABULARY - 1)
    with pytest.raises(ProtocolError):
        check(token, rival)


def test_a_commit_has_logprobs_for_each_token_or_for_none():
    report = Logprobs(-1.0, ())

    check_commits(Commits((Commit(1, 0, (5,), (report,)), Commit(1, 1, (6,)))), vocabulary=64)
    with pytest.raises(ProtocolError, match="logprobs do not match"):
        check_commits(Commits((Commit(1, 0, (5,), (report, report)),)), vocabulary=64)
