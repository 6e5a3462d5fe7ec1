"""Checks a `resume` that names no fingerprint, since its stream may have begun on another model.

Output is a function of the request. So if this model writes those very tokens, going on mixes nothing.
The same replay scores a resumed Response's last tokens, if their text had been held back.
"""

from msgspec.structs import replace

from relay.backend.interface import Logprobs
from relay.fields import Tokens
from relay.front.coordinators import Stream
from relay.front.reply.writers import KEEP_ALIVE_S
from relay.gateway.errors import bad_field
from relay.gateway.interface import StreamError
from relay.placement.terms import Reason, Terms
from relay.ring.messages import Job

NOT_ITS_TOKENS = "has tokens that this model would not have written for this request and seed; start again"
NO_TOKENS_TO_CHECK = (
    "needs its stream's system_fingerprint, since another model may have given its first scores"
)
# The same tokens release more or less of a call in other versions, and no replay shows which the client had.
INSIDE_A_CALL = "needs its stream's system_fingerprint, since a tool call has begun among these tokens"
REPLAY_TERMS = Terms(queued_s=None, was_queued=True)  # A resumed stream is never refused for a wait.
_FIRST = -(2**31)  # Among its tenant's.


def replay_of(job: Job, resumed: Tokens, *, is_scored: bool) -> Job:
    """The tokens are their own drafts."""
    logprobs = job.sampling.logprobs if is_scored else None
    sampling = replace(job.sampling, logprobs=logprobs, prompt_logprobs=None)
    return replace(job, sampling=sampling, prediction=resumed, speculate=True, trace=False, priority=_FIRST)


async def check_replay(stream: Stream, resumed: Tokens) -> list[Logprobs]:
    """Returns their scores, if the job asks for any. Raises ApiError or StreamError."""
    scores: list[Logprobs] = []
    while resumed:
        progress = await stream.read(KEEP_ALIVE_S)
        written = tuple(progress.tokens[: len(resumed)])
        if written != resumed[: len(written)]:
            raise bad_field("resume", NOT_ITS_TOKENS, "fingerprint_mismatch")
        if progress.is_out_of_room:
            raise StreamError(Reason.TOO_LARGE)
        scores += progress.logprobs[: len(written)]
        resumed = resumed[len(written) :]
    return scores
