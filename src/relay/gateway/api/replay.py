"""Checks a `resume` that names no fingerprint, where its stream may have begun on another model.

Output is a function of the request. So if this model writes those very tokens, going on mixes nothing.
"""

from msgspec.structs import replace

from relay.fields import Tokens
from relay.gateway.api.writers import KEEP_ALIVE_S
from relay.gateway.cores import Cells
from relay.gateway.errors import bad_field
from relay.gateway.protocol.messages import Keys
from relay.ring.messages import Job

NOT_ITS_TOKENS = "has tokens that the model which now has this name would not have written; start again"


async def check_by_replay(cells: Cells, job: Job, resumed: Tokens, keys: Keys) -> None:
    """The tokens are their own drafts. Raises ApiError or StreamError."""
    sampling = replace(job.sampling, logprobs=None, prompt_logprobs=None)
    stream = await cells.start(replace(job, sampling=sampling, prediction=resumed, speculate=True), (), keys)
    try:
        while resumed:
            progress = await stream.read(KEEP_ALIVE_S)
            written = tuple(progress.tokens[: len(resumed)])
            if progress.is_out_of_room or written != resumed[: len(written)]:
                raise bad_field("resume", NOT_ITS_TOKENS, "fingerprint_mismatch")
            resumed = resumed[len(written) :]
    finally:
        stream.close()
